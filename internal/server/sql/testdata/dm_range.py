"""Passes a range of DMs to asyncpg, with a cast and then without, and prints how each ended."""

import asyncio
import sys

import asyncpg


async def explain(url: str, signal: str) -> None:
    connection = await asyncpg.connect(url)
    for parameter in "$2::text", "$2":
        try:
            await connection.fetch(f"EXPLAIN DEDISPERSE $1 WITH (dm = {parameter})", signal, "1:2:1")
            print("accepted")
        except asyncpg.DataError:
            print("refused")
    await connection.close()


asyncio.run(explain(*sys.argv[1:]))
