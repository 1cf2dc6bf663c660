"""Current ClickHouse with rollup tables, for the history mix. TALLYBENCH_CHDB names its library, chDB."""

import ctypes
import os
from collections.abc import Sequence
from ctypes import POINTER, c_char_p, c_int, c_size_t, c_void_p
from typing import Any

import pyarrow.ipc  # type: ignore[import-untyped]

from .rollups import DAY, LEVELS, MONDAY, Rollup, RollupPeer
from .workload import Rows

SIGNATURES = {
    "chdb_connect": (POINTER(c_void_p), [c_int, POINTER(c_char_p)]),
    "chdb_close_conn": (None, [POINTER(c_void_p)]),
    "chdb_query": (c_void_p, [c_void_p, c_char_p, c_char_p]),
    "chdb_result_buffer": (c_void_p, [c_void_p]),
    "chdb_result_length": (c_size_t, [c_void_p]),
    "chdb_result_error": (c_char_p, [c_void_p]),
    "chdb_destroy_query_result": (None, [c_void_p]),
}
# Small granules and no compression, so that a short edge reads little and a long run of buckets decodes nothing.
LAYOUT = "index_granularity = {}, min_compress_block_size = 8192, default_compression_codec = 'NONE'"
# Together these take a third off the time of a query on one core.
QUERY_SETTINGS = {
    "group_by_two_level_threshold": 0,
    "group_by_two_level_threshold_bytes": 0,
    "local_filesystem_read_method": "pread",
    "log_queries": 0,
    "max_block_size": 16_384,
    "memory_profiler_step": 0,
    "merge_tree_max_rows_to_use_cache": 1 << 30,
    "optimize_move_to_prewhere": 0,
    "query_plan_optimize_lazy_materialization": 0,
    "query_profiler_cpu_time_period_ns": 0,
    "query_profiler_real_time_period_ns": 0,
    "use_query_condition_cache": 0,
    "use_uncompressed_cache": 1,
}


class Library:
    def __init__(self, folder: str) -> None:
        self.functions = ctypes.CDLL(os.environ["TALLYBENCH_CHDB"])
        for name, (result, arguments) in SIGNATURES.items():
            function = getattr(self.functions, name)
            function.restype, function.argtypes = result, arguments
        self.connection = self.functions.chdb_connect(2, (c_char_p * 2)(b"clickhouse", f"--path={folder}".encode()))
        if not self.connection:
            raise SystemExit(f"chDB cannot open {folder}")

    def query(self, statement: str) -> bytes:
        result = self.functions.chdb_query(self.connection[0], statement.encode(), b"TSV")
        try:
            if error := self.functions.chdb_result_error(result):
                raise RuntimeError(error.decode())
            return ctypes.string_at(
                self.functions.chdb_result_buffer(result), self.functions.chdb_result_length(result)
            )
        finally:
            self.functions.chdb_destroy_query_result(result)

    def close(self) -> None:
        self.functions.chdb_close_conn(self.connection)


class ClickHouseRollups(RollupPeer):
    joins_ranges = True

    def execute(self, statement: str) -> Rows:
        return [line.split() for line in self.library.query(statement).splitlines()]

    def open(self, rows: Any) -> None:
        self.library = Library(str(self.scratch))
        self.cleanup.callback(self.library.close)
        self.version = self.execute("SELECT version()")[0][0].decode()
        path = self.scratch / "ledger.arrow"
        with pyarrow.ipc.new_file(path, rows.schema) as writer:
            writer.write_table(rows)
        file = str(path).replace("\\", "\\\\").replace("'", "\\'")
        self.execute("SET schema_inference_make_columns_nullable = 0")
        self.store("by_time", "ts", 1024, [f"SELECT * FROM file('{file}', Arrow)"])
        self.store("by_account", "(account, ts)", 1024, ["SELECT * EXCEPT merchant_id FROM by_time"])
        path.unlink()

    def store(self, table: str, order: str, granule_rows: int, parts: Sequence[str]) -> None:
        layout = f"{LAYOUT.format(granule_rows)}, old_parts_lifetime = 1"
        self.execute(f"CREATE TABLE {table} ENGINE = MergeTree ORDER BY {order} SETTINGS {layout} AS {parts[0]}")
        for part in parts[1:]:
            self.execute(f"INSERT INTO {table} {part}")
        self.execute(f"OPTIMIZE TABLE {table} FINAL")

    def bucket_start(self, level: str, minute: str) -> str:
        if length := LEVELS[level]:
            return f"intDiv(toInt64({minute}) - {MONDAY}, {length}) * {length} + {MONDAY}"
        return f"toInt64(toStartOfMonth(toDateTime(({minute}) * 60, 'UTC'))) * {DAY}"

    def store_rollup(self, table: str, rollup: Rollup, parts: Sequence[str]) -> None:
        self.store(table, f"(slot, {rollup.key})", 256 if rollup.key == "kind" else 8192, parts)

    def use_threads(self, threads: int) -> None:
        for name, value in (QUERY_SETTINGS | {"max_threads": threads}).items():
            self.execute(f"SET {name} = {value!r}")
