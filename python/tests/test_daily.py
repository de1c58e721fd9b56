"""Finding observations, a night's jobs together, and the cluster's status."""

from datetime import date, datetime
from types import SimpleNamespace

import pytest
from astropy.time import TimeDelta

import chirpdb

BAND = {"freq_mhz": 1400, "bw_mhz": 1}


def test_observations_are_found(db, noise, name):
    headers = [
        {"SOURCE": "B1937+21", "RA": "19:39:38.56", "DEC": "+21:34:59.1", "OBSERVER": "Ann", "PID": "P456"},
        {"SOURCE": "J0437-4715", "RA": "04:37:15.9", "DEC": "-47:15:09", "PID": "P456", "NOTE": "a&b=c"},
        {},
    ]
    for i, header in enumerate(headers):
        db.ingest(f"{name}{i}", noise(64), header=header, start=f"2024-05-0{i + 1}T12:00:00", **BAND)
    for where, want in [
        ({"source": "b1937+*"}, "0"),
        ({"observer": "ann"}, "0"),
        ({"header": {"PID": "P456"}}, "01"),
        ({"header": {"pid": "P456", "NOTE": "a&b=c"}}, "1"),
        ({"near": (69.3, -47.25)}, "1"),
        ({"near": "19:39:38,+22:00:00", "radius": 0.5}, "0"),
        ({"since": date(2024, 5, 2)}, "12"),
        ({"since": "mjd:60431.5", "until": datetime(2024, 5, 2, 12)}, "0"),
        ({"kind": "profile"}, ""),
    ]:
        assert "".join(signal.name[-1] for signal in db.list(name, **where)) == want, where
    with pytest.raises(chirpdb.Invalid, match="not a position"):
        db.list(near="12:00:00")


def test_jobs_are_submitted_awaited_and_dropped_together(db, noise, name):
    scans = [db.ingest(f"{name}{i}", noise(4096, seed=i), **BAND) for i in range(3)]
    options = {"dm": 1, "into": "{}.clean", "key": name}
    jobs = db.submit_all("dedisperse", [*scans, "missing"], **options)
    with pytest.raises(chirpdb.NotFound, match="1 of 4 jobs did not succeed:\n  missing"):
        jobs.wait()
    again = db.submit_all("dedisperse", scans, **options)
    assert [job.id for job in again] == [job.id for job in jobs]
    assert {result.ref for result in db.jobs(label=jobs.label).results} == {f"{s.name}.clean@1" for s in scans}
    assert db.drop_label(jobs.label) == 3
    assert len(db.list(name)) == 3
    with pytest.raises(chirpdb.Invalid, match="put {} in it"):
        db.submit_all("fft", scans, into="one")


@pytest.mark.parametrize("cancelled", [False, True])
def test_a_full_queue_is_waited_for_until_the_jobs_are_cancelled(db, noise, name, monkeypatch, cancelled):
    scan, submit, calls = db.ingest(name, noise(64), **BAND), db._submit, []

    def full_at_times(request):
        calls.append(request)
        if len(calls) in (2, 3):
            raise chirpdb.errors.from_reply({"kind": "overloaded", "error": "full", "retry_after": 0.01})
        return submit(request)

    monkeypatch.setattr(db, "_submit", full_at_times)
    if cancelled:
        monkeypatch.setattr(chirpdb.Job, "state", property(lambda _: "cancelled" if len(calls) > 1 else "queued"))
        with pytest.raises(chirpdb.Cancelled, match="no more are submitted"):
            db.submit_all("fft", [scan] * 3)
    else:
        assert len(db.submit_all("fft", [scan] * 3).wait().cancel().results) == 3
    assert len(calls) == (2 if cancelled else 5)


def test_cancelling_a_label_reaches_jobs_submitted_since_it_was_listed(db, noise, name):
    scan = db.ingest(name, noise(64), **BAND)
    first = db.submit_all("fft", [scan], label=name)
    listed, latest = db.jobs(label=name), db.jobs(label=name, limit=1)
    second = db.submit_all("fft", [scan], label=name)
    assert {job.id for job in listed.cancel() if job.ended} == {first[0].id, second[0].id}
    assert [job.id for job in latest.cancel()] == [first[0].id]


def test_a_submission_is_cancelled_though_its_jobs_have_finished(db, noise, name, monkeypatch):
    scan, submit = db.ingest(name, noise(64), **BAND), db._submit

    def after_a_cancellation(request):
        db.jobs(label=name).cancel()
        return submit(request).wait()

    monkeypatch.setattr(db, "_submit", after_a_cancellation)
    with pytest.raises(chirpdb.Cancelled, match="no more are submitted"):
        db.submit_all("fft", [scan] * 4, label=name)
    assert len(db.jobs(label=name)) == 2


def test_a_submission_that_waits_for_room_is_cancelled_though_its_jobs_have_ended(db, noise, name, monkeypatch):
    scan, submit, calls = db.ingest(name, noise(64), **BAND), db._submit, []

    def full_for_a_while(request):
        calls.append(request)
        if len(calls) == 3:
            db.jobs(label=name).cancel()
        if len(calls) in (2, 3, 4):
            raise chirpdb.errors.from_reply({"kind": "overloaded", "error": "full", "retry_after": 0.01})
        return submit(request).wait()

    monkeypatch.setattr(db, "_submit", full_for_a_while)
    with pytest.raises(chirpdb.Cancelled, match="no more are submitted"):
        db.submit_all("fft", [scan] * 3, label=name)
    assert len(db.jobs(label=name)) == 1


def test_a_submission_that_is_cancelled_as_it_waits_submits_no_more(db, noise, name, monkeypatch):
    scan, submit, calls = db.ingest(name, noise(64), **BAND), db._submit, []

    def full_once(request):
        calls.append(request)
        if len(calls) == 2:
            raise chirpdb.errors.from_reply({"kind": "overloaded", "error": "full", "retry_after": 1})
        return submit(request).wait()

    monkeypatch.setattr(db, "_submit", full_once)
    monkeypatch.setattr("chirpdb.many.time", SimpleNamespace(sleep=lambda _: db.jobs(label=name).cancel()))
    with pytest.raises(chirpdb.Cancelled, match="no more are submitted"):
        db.submit_all("fft", [scan] * 2, label=name)
    assert len(db.jobs(label=name)) == 1


def test_status_has_free_space_and_load(db):
    nodes = db.status()["nodes"]
    assert len(nodes) == 3
    for node in nodes:
        assert node["up"] and 0 < node["status"]["cpu_share"] <= 1 and node["status"]["segments"][0]["free_bytes"] > 0


def test_a_checkpoint_is_taken_from_python_and_sql(cluster, db, noise, name):
    scan = db.ingest(name, noise(1 << 20), **BAND)
    job = db.dedisperse(scan, 1, checkpoint=0.001)
    (row,) = cluster.run("sql", f"DEDISPERSE {name} WITH (dm = 1, checkpoint = 0.001)")
    for each in job, db.job(row["job"]):
        assert each.info["tasks_saved"] > 0
        assert cluster.run("verify", each.result.ref)["rel_l2"] < 2e-6


def test_a_job_keeps_its_key_while_it_waits_for_room(db, name, noise, monkeypatch):
    signal, call, keys = db.ingest(name, noise(64)), db._cluster.call, []

    def full_at_first(method, path, body=None, *args, **query):
        if (method, path) == ("POST", "/v1/jobs"):
            keys.append(body["key"])
            if len(keys) == 1:
                raise chirpdb.errors.from_reply({"kind": "overloaded", "error": "full", "retry_after": 0.01})
        return call(method, path, body, *args, **query)

    monkeypatch.setattr(db._cluster, "call", full_at_first)
    monkeypatch.setattr("chirpdb.client.with_predictor", lambda _, request: dict(request))  # as with an ephemeris
    db.submit_all("fft", [signal]).wait()
    assert keys[0] == keys[1]


def test_pairs_from_an_iterator_reach_every_job_in_their_own_units(db, noise, name):
    scans = [db.ingest(f"{name}{i}", noise(4096, seed=i), **BAND) for i in range(2)]
    begins, ends = TimeDelta([0.001], format="sec"), TimeDelta([0.002], format="sec")
    pairs = {"zap_band": zip([1400.1], [1400.2], strict=True), "zap_time": zip(begins, ends, strict=True)}
    jobs = db.submit_all("dedisperse", scans, dm=iter([0.1]), into="{}.clean", **pairs).wait()
    for request in (job.info["request"] for job in jobs):
        assert request["zap_band"] == "1400.1:1400.2"
        assert [float(time) for time in request["zap_time"].split(":")] == pytest.approx([0.001, 0.002])
