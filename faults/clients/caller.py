"""One user's calls through Python and SQL, each of which is recorded."""

import json
import random
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
import psycopg
from check import CHANNELS, PASSING, POLS, digest

import chirpdb

KIND_OF_SQLSTATE = {
    None: "Unavailable",  # the session ended with its node
    "57P01": "Unavailable",
    "58000": "Unavailable",
    "40003": "Unavailable",
    "53000": "Overloaded",
    "42704": "NotFound",
    "42501": "Denied",
}
_writing = threading.Lock()


def command(*words):
    return subprocess.run(["chirpdb", *map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout


def described(info):
    fields = {field: info[field] for field in ("open", "samples", "rows", "checksum")}
    return fields | {"ref": f"{info['name']}@{info['version']}"}


class Caller:
    """A client with its own connections and draws. One that is `tied` uses only the node that it last visited."""

    def __init__(self, record, directory, name, seed, tied=False):
        self.record, self.name, self.random = record, name, random.Random(f"{seed} {name}")
        self.db = chirpdb.connect(directory)
        self.url, self.session, self.only = command("cluster", "url", "--cluster", directory).strip(), None, {}
        nodes = json.loads(Path(directory, "client.json").read_text())["nodes"] if tied else []
        self.nodes = [(n, at, chirpdb.connect(directory, via=[n])) for n, at in enumerate(nodes) if at]

    def visit(self):
        """Move to any node, since a client that can't move on hears what a cut-off or returning node believes."""
        _, address, self.db = self.random.choice(self.nodes)
        host, port = address.rsplit(":", 1)
        self.only = {"host": host, "port": int(port) + 2}
        if self.session:
            self.session.close()

    def door(self):
        return self.random.choice(("python", "sql"))

    def sql(self, text, *values):
        if not self.session or self.session.closed:
            patience = {"keepalives_idle": 5, "keepalives_interval": 5, "tcp_user_timeout": 20_000}
            self.session = psycopg.connect(self.url, autocommit=True, **patience, **self.only)
        cursor = self.session.cursor(row_factory=psycopg.rows.dict_row).execute(text, values or None)
        return cursor.fetchall() if cursor.description else []

    def once(self, door, kind, action, call=None, means=None, **fields):
        """Record what action returns, or its error. `means` has the fields for errors that are answers."""
        op = {"client": self.name, "door": door, "kind": kind, "call": call or time.monotonic()}
        try:
            op |= fields | (action() or {})
        except Exception as error:
            name = type(error).__name__
            if isinstance(error, psycopg.Error):
                name = KIND_OF_SQLSTATE.get(error.sqlstate, name)
            op |= {field: fields[field] for field in fields.keys() & {"ref", "key"}}
            op |= {"error": name, "text": str(error)} | (means or {}).get(name, {})
        with _writing, open(self.record, "a") as record:
            print(json.dumps(op | {"end": time.monotonic()}), file=record)
        return op

    def settle(self, door, kind, action, call=None, done=(), **fields):
        """Repeat a call until its outcome is known. After one in doubt, an error in `done` says that it was made."""
        call, in_doubt = call or time.monotonic(), False

        def attempt():
            try:
                return action()
            except done:
                if not in_doubt:
                    raise

        while (op := self.once(door, kind, attempt, call, **fields)).get("error") in PASSING:
            in_doubt = True
            time.sleep(0.2)
        return op

    def info(self, door, name):
        if door == "python":
            info = self.db.info(name)
        elif rows := self.sql("SELECT * FROM signals WHERE name = %s", name):
            info = rows[0]
        else:
            raise chirpdb.NotFound(name)
        return described(info) | {"saw": {f"version of {name}": info["version"]}}

    def read(self, door, ref, start, count):
        if door == "python":
            samples = self.db[ref][start : start + count]
        else:
            query = "SELECT re, im FROM samples(%s, %s, %s) ORDER BY sample, channel, pol"
            try:
                rows = self.sql(query, ref, start, count)
            except psycopg.errors.ObjectNotInPrerequisiteState as dropped:  # since the statement began
                raise chirpdb.NotFound(str(dropped)) from dropped
            samples = np.array([complex(row["re"], row["im"]) for row in rows]).reshape(-1, CHANNELS, POLS)
        return {"start": start, "count": count, "digest": digest(samples)}
