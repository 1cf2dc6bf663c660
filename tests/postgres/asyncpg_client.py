"""Asks with asyncpg, which Debian has only for its own Python, and prints the answers. Its argument is a URL."""

import asyncio
import datetime
import sys
from decimal import Decimal

import asyncpg


async def main(url: str) -> None:
    connection = await asyncpg.connect(url)
    first = datetime.datetime(2026, 3, 1, 8, tzinfo=datetime.UTC)
    async with connection.transaction():
        for column, values in (
            ("id", [1, 3, 99]),
            ("qty", [-2]),
            ("amount", [Decimal("1.5"), Decimal("-7.05")]),
            ("score", [0.25]),
            ("merchant", ["kiosk"]),
            ("ts", [first]),
            ("ts::date", [first.date()]),
        ):
            rows = await connection.fetch(f"select id from payments where {column} = any($1) order by 1", values)
            print(column, *(row["id"] for row in rows))
    print(await connection.fetchval("select array_agg(id order by id) from payments where id = any($1::int[])", [2, 1]))
    print(await connection.fetchval("select ts::time from payments where ts::time = $1", datetime.time(8)))


asyncio.run(main(sys.argv[1]))
