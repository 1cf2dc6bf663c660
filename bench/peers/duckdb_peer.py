"""DuckDB inside this process, with one copy of the table in each sort order."""

import os

import duckdb

from .peer import Peer, Session
from .workload import TOP_K, Call, Workload

# An account list skips more of the table with small row groups. Only a database file can have them, and the buffer
# pool then holds the whole file.
LIST_ROW_GROUP = 32_768


class DuckDb(Peer):
    version = duckdb.__version__

    def load(self, workload: Workload) -> None:
        os.sched_setaffinity(0, self.cores)
        self.pids.append(os.getpid())
        # With one thread a query runs on its caller's thread, so the clients supply the parallelism.
        self.thread_choices = sorted({1, len(self.cores)})
        self.database = self.cleanup.enter_context(duckdb.connect(config={"temp_directory": str(self.scratch)}))
        self.use_threads(len(self.cores))
        self.database.register("ledger", workload.as_table())
        file = str(self.scratch / "sorted.duckdb").replace("'", "''")
        self.database.execute(f"""
            CREATE TABLE recent AS FROM ledger ORDER BY ts;
            ATTACH '{file}' AS sorted (STORAGE_VERSION 'latest', ROW_GROUP_SIZE {LIST_ROW_GROUP});
            CREATE TABLE sorted.listed AS FROM recent ORDER BY account_id, ts;
            CHECKPOINT sorted;
            SELECT bit_xor(COLUMNS(*)) FROM sorted.listed""").fetchall()

    def use_threads(self, threads: int) -> None:
        self.database.execute(f"SET threads = {threads}")

    def encode(self, call: Call) -> bytes:
        rows = f"recent WHERE {call.sql_condition()}"
        if call.accounts is not None:
            rows = f"sorted.listed WHERE account_id IN ({str(call.accounts)[1:-1]}) AND {call.sql_condition()}"
        if call.group_column:
            query = f"SELECT {call.group_column}, sum(amount) FROM {rows} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {TOP_K}"
        else:
            query = f"SELECT kind, count(*), sum(amount), min(amount), max(amount) FROM {rows} GROUP BY 1"
        return query.encode()

    def session(self, number: int) -> Session:
        cursor = self.database.cursor()
        return lambda request: cursor.execute(request.decode()).fetchall()
