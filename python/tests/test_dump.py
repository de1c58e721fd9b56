"""Dumps go between Python and the command, through files and pipes."""

import errno
import io
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import chirpdb


@pytest.fixture(scope="module")
def stored(db, noise):
    return db.ingest("to_dump", noise(700_001, 1, 2), freq_mhz=1400, bw_mhz=16)


def test_a_dump_is_the_commands(cluster, db, stored, name, tmp_path):
    db.dump(stored, tmp_path / "python.dump")
    cluster.run("dump", "to_dump", "-o", tmp_path / "command.dump")
    assert (tmp_path / "python.dump").read_bytes() == (tmp_path / "command.dump").read_bytes()
    assert len(list(tmp_path.iterdir())) == 2
    back = db.load(tmp_path / "command.dump", name, on_segments=[1, 2])
    assert back.info["checksum"] == stored.info["checksum"]
    assert [s["segment"] for s in back.info["segments"]] == [1, 2]
    assert np.array_equal(back, stored)


def test_a_dump_goes_through_a_pipe(db, stored, name):
    reading, writing = os.pipe()

    def write():
        with open(writing, "wb", buffering=0) as pipe:
            db.dump(stored, pipe)

    with ThreadPoolExecutor() as pool, open(reading, "rb", buffering=0) as pipe:
        written = pool.submit(write)
        assert db.load(pipe, name).info["checksum"] == stored.info["checksum"]
        written.result()


def test_a_dump_to_standard_output_adds_to_the_file_that_is_there(cluster, db, stored, tmp_path):
    db.dump(stored, expected := io.BytesIO())
    (tmp_path / "archive").write_bytes(b"earlier dumps")
    program = "import chirpdb, sys; chirpdb.connect(sys.argv[1]).dump('to_dump', '/dev/stdout')"
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    with (tmp_path / "archive").open("ab") as archive:
        subprocess.run([sys.executable, "-c", program, cluster.directory], stdout=archive, env=environment, check=True)
    assert (tmp_path / "archive").read_bytes() == b"earlier dumps" + expected.getvalue()


def test_a_dump_to_an_open_descriptor_adds_to_its_file(db, stored, tmp_path):
    db.dump(stored, expected := io.BytesIO())
    with (tmp_path / "archive").open("ab") as archive:
        (tmp_path / "link").symlink_to(f"/dev/fd/{archive.fileno()}")
        db.dump(stored, f"/dev/fd/{archive.fileno()}")
        db.dump(stored, tmp_path / "link")
        db.dump(stored, f"/proc/thread-self/fd/{archive.fileno()}")
    assert (tmp_path / "archive").read_bytes() == 3 * expected.getvalue()


def test_a_spoilt_dump_stores_nothing(db, stored, name):
    out = io.BytesIO()
    db.dump(stored, out)
    whole = out.getvalue()
    spoilt = [b"", whole + b"x"]
    for at in (13, 30, len(whole) // 2, len(whole) - 1):
        spoilt += [whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]]
    for dump in spoilt:
        with pytest.raises(chirpdb.Invalid):
            db.load(io.BytesIO(dump), name)
    assert name not in db


def test_a_dump_goes_to_a_writer_that_returns_nothing(db, stored):
    whole = io.BytesIO()
    db.dump(stored, whole)

    class Plain:
        data = b""

        def write(self, data):
            self.data += data
            assert len(self.data) <= whole.tell()

        def flush(self):
            pass

    db.dump(stored, plain := Plain())
    assert plain.data == whole.getvalue()


def test_a_dump_is_refused_by_a_pipe_that_does_not_wait(db, stored):
    reading, writing = os.pipe2(os.O_NONBLOCK)
    with open(reading, "rb"), open(writing, "wb", buffering=0) as pipe, pytest.raises(BlockingIOError):
        db.dump(stored, pipe)


def test_a_dump_fails_if_its_device_or_file_cannot_be_synced(db, stored, tmp_path, monkeypatch):
    def fail(descriptor):
        raise OSError(errno.EIO, "the device failed")

    monkeypatch.setattr(os, "fsync", fail)
    with open(tmp_path / "open.dump", "wb") as opened:
        for file in os.devnull, opened, tmp_path / "named.dump":
            with pytest.raises(OSError, match="the device failed"):
                db.dump(stored, file)
    assert not (tmp_path / "named.dump").exists()
