"""Every call takes a header's keys alike."""

import numpy as np
import pytest

import chirpdb

BAND = {"freq_mhz": 1400, "bw_mhz": 1, "start": "2024-05-01T00:00:00Z"}


def test_keys_are_kept_in_upper_case(db, name, noise):
    assert db.ingest(name, noise(64), header={"source": name}).header == {"SOURCE": name}
    assert [found.name for found in db.list(source=name)] == [name]
    assert db.amend(name, header={"source": None}).header == {}
    with pytest.raises(chirpdb.Invalid, match="both"):
        db.ingest(f"{name}.other", noise(64), header={"source": "a", "SOURCE": "b"})


def test_a_copy_keeps_the_keys_that_are_not_given(db, name, noise):
    raw = db.ingest(name, noise(64, 1, 2), header={"FD_POLN": "CIRC", "NOTE": "old"}, **BAND)
    copy = db.ingest(f"{name}.copy", raw[...], header={"OBSERVER": "Ann", "NOTE": None})
    assert copy.header == {"FD_POLN": "CIRC", "OBSERVER": "Ann"}


def test_an_append_does_not_mix_rotation_measures(db, name, noise):
    raw = db.ingest(f"{name}.raw", noise(64, 1, 2), freq_mhz=1400, bw_mhz=1)
    db.ingest(name, noise(64, 1, 2, seed=2), header={"RM_REMOVED": 100}, freq_mhz=1400, bw_mhz=1)
    with pytest.raises(chirpdb.Invalid, match="RM_REMOVED"):
        db.ingest(name, raw[...], append=True)
    assert len(db.ingest(name, noise(64, 1, 2, seed=3), append=True)) == 128


def test_a_slice_keeps_what_jobs_have_removed(db, name, noise):
    removed = {"RM_REMOVED": "100", "FEED_GAIN_REMOVED": "0.5"}
    derotated = db.ingest(f"{name}.derotated", noise(64, 1, 2), header=removed | {"NOTE": "a"}, freq_mhz=1400, bw_mhz=1)
    plain = db.ingest(f"{name}.plain", noise(64, 1, 2, seed=2), freq_mhz=1400, bw_mhz=1)
    assert db.ingest(name, derotated[:16], freq_mhz=1400, bw_mhz=1).header == removed
    assert len(db.ingest(name, derotated[16:32], append=True)) == 32
    for signal, other in (plain.name, derotated), (name, plain):
        for part in other[32:], other[32::2], other:
            with pytest.raises(chirpdb.Invalid, match="_REMOVED"):
                db.ingest(signal, part, append=True)
    with pytest.raises(chirpdb.Invalid, match="_REMOVED"):
        db.ingest(name, noise(8, 1, 2), like=plain, append=True)
    pytest.importorskip("xarray")
    with pytest.raises(chirpdb.Invalid, match="_REMOVED"):
        db.ingest(name, plain.to_xarray().load(), append=True)
    assert len(db.ingest(name, derotated.to_xarray()[32:].load(), append=True)) == 64
    db.ingest(f"{name}.clean", noise(8, 1, 2), header={"DEDISPERSED_DM": 1}, freq_mhz=1400, bw_mhz=1)
    with pytest.raises(chirpdb.Invalid, match="dedispersion"):
        db.ingest(f"{name}.clean", plain.to_xarray().load(), append=True)
    assert db.ingest(f"{name}.loaded", derotated.to_xarray().load()).header == removed


def test_an_arrays_rate_follows_its_amended_band_unless_it_was_given(db, name, noise):
    db.ingest(name, noise(64), **BAND)
    db.ingest(f"{name}.given", noise(64), sample_rate_hz=1e6, **BAND)
    assert [db.amend(signal, bw_mhz=2).sample_rate_hz for signal in (name, f"{name}.given")] == [2e6, 1e6]


def test_a_copy_of_a_dropped_signal_is_refused_if_it_would_lose_gaps(db, name, noise):
    whole = np.asarray(db.ingest(name, noise(64), **BAND))
    gapped = np.asarray(db.ingest(name, noise(64, seed=2), append=True, start="2024-05-01T00:00:00.0001Z"))
    db.drop(name)
    assert len(db.ingest(f"{name}.whole", whole)) == 64
    with pytest.raises(chirpdb.NotFound, match="gaps"):
        db.ingest(f"{name}.gapped", gapped)


def test_an_amendment_is_tried_again_if_its_name_changes_meanwhile(db, name, noise, monkeypatch):
    db.ingest(name, noise(64), **BAND)
    send = db._cluster.send

    def overtaken(address, method, path, *rest):
        if path.startswith("/v1/amend"):
            monkeypatch.undo()
            db.join(f"{name}.join", [name])
        return send(address, method, path, *rest)

    monkeypatch.setattr(db._cluster, "send", overtaken)
    assert db.amend(name, freq_mhz=1500).freq_mhz == 1500


def test_none_removes_a_copys_dedispersion(db, name, noise):
    raw = db.ingest(name, noise(64), header={"DEDISPERSED_DM": 30}, **BAND)
    copy = db.ingest(f"{name}.copy", raw[...], header={"DEDISPERSED_DM": None})
    assert raw.info["dedispersed"]["dm"] == 30
    assert (copy.header, copy.info.get("dedispersed")) == ({}, None)
