"""Connects by asyncpg to a URL, within some seconds, and prints how that ended."""

import asyncio
import sys

import asyncpg


async def connect(url: str, seconds: float) -> None:
    connection = await asyncpg.connect(url, timeout=seconds)
    connection.terminate()


try:
    asyncio.run(connect(sys.argv[1], float(sys.argv[2])))
    print("connected")
except Exception as error:
    print(type(error).__name__)
