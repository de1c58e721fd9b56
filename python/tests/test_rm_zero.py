"""An RM of 0 is an RM like any other."""

import numpy as np


def test_it_puts_back_the_rotation_that_was_removed(cluster, db, noise, name):
    recorded = db.ingest(name, noise(1 << 14, 1, 2), freq_mhz=1400, bw_mhz=1, header={"FD_POLN": "LIN"})
    turned = db.dedisperse(name, 0, rm=30, into=f"{name}.turned").result
    db.dedisperse(turned, 0, rm=0, into=f"{name}.python")
    cluster.run("dedisperse", turned.ref, "--dm", "0", "--rm", "0", "--into", f"{name}.command")
    cluster.run("sql", f"DEDISPERSE '{turned.ref}' WITH (dm = 0, rm = 0) INTO '{name}.sql'")
    for client in "python", "command", "sql":
        back = db[f"{name}.{client}"]
        assert "RM_REMOVED" not in back.header
        assert np.linalg.norm(back[:] - recorded[:]) < 0.01 * np.linalg.norm(recorded[:])
    cluster.run("verify", f"{name}.command")
    assert db.dedisperse(turned, 0, into=f"{name}.kept").result.header["RM_REMOVED"] == "30"
    assert "RM_REMOVED" not in db.dedisperse(name, 0, rm=0, into=f"{name}.plain").result.header
