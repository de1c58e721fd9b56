"""A recording that is stored as it is made."""

import multiprocessing
import threading
import warnings

import numpy as np
import pytest
from conftest import BINARY

import chirpdb

HEADER = b"HDR_SIZE 4096\nUTC_START 2020-01-02-03:04:05\nFREQ 1400\nBW 1\nTSAMP 1\nNBIT 32\nNDIM 2\nNPOL 1\nNCHAN 1\n"


@pytest.fixture
def scan(monkeypatch, noise):
    """Its samples are more than a pipe holds."""
    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))
    samples = noise(400_000)
    return samples, [HEADER.ljust(4096, b"\0"), *np.split(samples, 8)]


def test_what_came_before_a_failure_of_the_source_is_stored(db, name, scan, tmp_path):
    samples, chunks = scan

    def failing():
        yield from chunks
        raise BrokenPipeError("the receiver's own")

    with pytest.raises(BrokenPipeError, match="receiver"):
        db.ingest_stream(name, failing(), spool=tmp_path)
    np.testing.assert_array_equal(db[name][:].ravel(), samples)
    assert not list(tmp_path.iterdir())


def test_a_refused_stream_is_kept_and_heard_of_at_once(db, name, scan, tmp_path):
    samples, chunks = scan
    db.ingest(name, np.zeros(8, np.int8))
    heard = threading.Event()

    def recording():
        yield from chunks[:2]
        assert heard.wait(100)
        yield from chunks[2:]

    with warnings.catch_warnings():
        warnings.simplefilter("always")
        warnings.showwarning = lambda message, *_, **__: "is still read" in str(message) and heard.set()
        with pytest.raises(chirpdb.Exists, match="are kept in"):
            db.ingest_stream(name, recording(), spool=tmp_path)
        db.drop(name)
        np.testing.assert_array_equal(db.ingest_stream(name, [], spool=tmp_path)[:].ravel(), samples)


def test_an_interruption_keeps_the_spool(db, name, scan, tmp_path):
    samples, chunks = scan

    def interrupted():
        yield from chunks
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt, match="are kept in"):
        db.ingest_stream(name, interrupted(), spool=tmp_path)
    with pytest.warns(UserWarning, match="is stored"):
        np.testing.assert_array_equal(db.ingest_stream(name, [], spool=tmp_path)[:].ravel(), samples)


def test_a_masked_chunk_is_refused_and_those_before_it_are_stored(db, name, scan, tmp_path):
    _, chunks = scan
    masked = np.ma.masked_array(chunks[2], np.arange(chunks[2].size).reshape(chunks[2].shape) == 7)
    with pytest.raises(chirpdb.Invalid, match="masked"):
        db.ingest_stream(name, [*chunks[:2], masked], spool=tmp_path)
    np.testing.assert_array_equal(db[name][:].ravel(), chunks[1].ravel())


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_does_not_hold_the_pipe_open(db, name, scan, tmp_path):
    samples, chunks = scan
    fork = multiprocessing.get_context("fork")
    returned = fork.Event()
    child = fork.Process(target=returned.wait, args=[100])

    def forking():
        yield chunks[0]
        child.start()
        yield from chunks[1:]

    stored = db.ingest_stream(name, forking(), spool=tmp_path)
    outlived = child.is_alive()
    returned.set()
    child.join()
    assert outlived
    np.testing.assert_array_equal(stored[:].ravel(), samples)
