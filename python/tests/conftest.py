"""Every test talks to a real local cluster, run from bin/chirpdb (`make build`)."""

import json
import os
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest

import chirpdb

BINARY = Path(__file__).parents[2] / "bin" / "chirpdb"


class LocalCluster:
    def __init__(self, directory):
        self.directory = directory

    def run(self, *args):
        command = [BINARY, *map(str, args), "--json"]
        environment = os.environ | {"CHIRPDB_CLUSTER": str(self.directory)}
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout or "null")

    def start(self):
        self.run("cluster", "start", "--nodes", 3, "--segments-per-node", 2, "--memory", "512MiB")

    def pid(self, node):
        return self.run("cluster", "status")["nodes"][node]["pid"]


@pytest.fixture(scope="session", autouse=True)
def spools(tmp_path_factory):
    """No pipe is spooled in the user's home."""
    state = tmp_path_factory.mktemp("state")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(state))
        patch.setenv("XDG_CACHE_HOME", str(state))  # nor do dumps leave their records there
        yield state / "chirpdb" / "spool"


@pytest.fixture(scope="session")
def new_cluster(tmp_path_factory):
    def started():
        local = LocalCluster(tmp_path_factory.mktemp("a cluster"))
        local.start()
        yield local
        local.run("cluster", "stop")

    return started


@pytest.fixture(scope="session")
def cluster(new_cluster):
    """It holds no private data."""
    yield from new_cluster()


@pytest.fixture(scope="session")
def db(cluster):
    with chirpdb.connect(cluster.directory) as client:
        yield client


@pytest.fixture
def name(request):
    """A signal's name that no other test uses."""
    return re.sub(r"\W", "_", request.node.name)


@pytest.fixture(scope="session")
def noise():
    def draw(*shape, seed=1):
        return np.random.default_rng(seed).standard_normal((*shape, 2), np.float32).view(np.complex64)[..., 0]

    return draw
