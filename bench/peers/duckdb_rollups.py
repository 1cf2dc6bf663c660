"""DuckDB with rollup tables, for the history mix."""

from collections.abc import Sequence
from typing import Any

import duckdb

from .rollups import LEVELS, MINUTE_US, MONDAY, Rollup, RollupPeer
from .workload import Rows

QUERY_SETTINGS = {
    # Late materialization makes the top of one bucket 25 times as slow. The other passes take longer than they save.
    "disabled_optimizers": "late_materialization,row_group_pruner,compressed_materialization,common_subplan,join_order",
    "perfect_ht_threshold": 18,  # bits: the merchants are then added up in an array, three times as fast
}


class DuckDbRollups(RollupPeer):
    version = duckdb.__version__

    def execute(self, statement: str) -> Rows:
        return self.database.execute(statement).fetchall()

    def open(self, rows: Any) -> None:
        self.database = self.cleanup.enter_context(duckdb.connect(config={"temp_directory": str(self.scratch)}))
        self.database.register("ledger", rows)
        self.execute("CREATE TABLE by_time AS FROM ledger ORDER BY ts")
        self.database.unregister("ledger")
        self.execute("CREATE TABLE by_account AS SELECT * EXCLUDE merchant_id FROM by_time ORDER BY account, ts")

    def bucket_start(self, level: str, minute: str) -> str:
        if length := LEVELS[level]:
            return f"(({minute})::BIGINT - {MONDAY}) // {length} * {length} + {MONDAY}"
        return f"epoch_us(date_trunc('month', make_timestamp(({minute})::BIGINT * {MINUTE_US}))) // {MINUTE_US}"

    def store_rollup(self, table: str, rollup: Rollup, parts: Sequence[str]) -> None:
        narrow = "slot::INTEGER AS slot, total::BIGINT AS total"
        self.execute(f"CREATE TABLE {table} AS SELECT * REPLACE ({narrow}) FROM ({parts[0]}) ORDER BY 1, 2")
        for part in parts[1:]:
            self.execute(f"INSERT INTO {table} {part} ORDER BY 1, 2")

    def use_threads(self, threads: int) -> None:
        for name, value in (QUERY_SETTINGS | {"threads": threads}).items():
            self.execute(f"SET {name} = '{value}'")
