"""What a notebook does through psycopg 3 and pandas. The argument is the URL."""

import datetime
import decimal
import math
import sys
import threading
import warnings

import pandas
import psycopg
from psycopg.types import TypeInfo

warnings.filterwarnings("ignore", "pandas only supports SQLAlchemy")

with psycopg.connect(sys.argv[1], channel_binding="require") as db:
    notices: list[str | None] = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    job = db.execute("DEDISPERSE %s WITH (dm = %s) INTO %s", ["B1937+21", 71.02, "nb"])
    assert job.fetchall()[0][1:4] == ("done", "nb", 1)
    assert notices

    frame = pandas.read_sql("SELECT * FROM power(%s, %s)", db, params=["nb", 0.001])
    assert len(frame) > 1000
    assert (frame.dtypes["power"], frame.dtypes["sample"]) == ("float64", "int64")
    signals = pandas.read_sql("SELECT * FROM signals WHERE freq_mhz > 1000", db)
    assert signals.dtypes["open"] == "bool"
    assert signals["created"].dt.year.min() > 2000

    values = (
        *(1, 2**40, 10**30, -0.5, math.inf, "it's é", None, True),
        decimal.Decimal("-0.0012300"),
        datetime.datetime(1969, 7, 20, 20, 17, 40, 5, tzinfo=datetime.UTC),
        datetime.timedelta(days=-2, seconds=3),
    )
    for binary in (False, True):
        for mark in ("%s", "%t", "%b"):
            query = "SELECT " + ", ".join([mark] * len(values))
            rows = db.execute(query, values, binary=binary, prepare=True).fetchall()
            assert rows == [values], rows

    query = "SELECT count(*) FROM signals WHERE name = ANY(%s) AND npol = ANY(%s)"
    assert db.execute(query, [["nb", "B1937+21"], [2, 4]]).fetchall() == [(2,)]
    job = db.execute("DEDISPERSE %s WITH (dm = %s)", ["B1937+21", [3.0, 4.5]])
    assert len(job.fetchall()) == 2

    # SQLAlchemy connects with the first, and pandas sends the second through it.
    assert TypeInfo.fetch(db, "hstore") is None
    query = """SELECT pg_catalog.pg_class.relname FROM pg_catalog.pg_class
        WHERE relname IN (%s::VARCHAR) AND relkind = ANY (ARRAY[%s::VARCHAR, 'v'])
        AND pg_catalog.pg_table_is_visible(pg_catalog.pg_class.oid)"""
    assert db.execute(query, ["jobs", "r"]).fetchall() == [("jobs",)]
    assert TypeInfo.fetch(db, "bigint").array_oid == 1016

    db.execute("CREATE PROJECT %s WITH (members = %s)", ["NB", ["admin"]])
    db.execute("ALTER SIGNAL nb SET (project = %s, public_from = %s)", ["NB", datetime.date(2999, 1, 2)])
    query = "SELECT members, public_from FROM signals s JOIN projects p ON p.name = s.project WHERE s.name = 'nb'"
    assert db.execute(query).fetchall() == [("admin", datetime.datetime(2999, 1, 2, tzinfo=datetime.UTC))]
    db.execute('DROP PROJECT "NB"')

    db.execute("DROP SIGNAL nb")
    db.commit()
    assert db.execute("SELECT 1 FROM signals WHERE name = 'nb'").fetchall() == []

    ended = threading.Event()

    def interrupt() -> None:
        while not ended.wait(0.02):
            db.cancel_safe()

    thread = threading.Thread(target=interrupt)
    thread.start()
    try:
        db.execute("SELECT count(*) FROM generate_series(1, %s)", [2**62])
    except psycopg.errors.QueryCanceled:
        print("cancelled")
    finally:
        ended.set()
        thread.join()
    db.rollback()
    print(db.execute("SELECT 'usable again'").fetchall())
