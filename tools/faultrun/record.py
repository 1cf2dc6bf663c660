"""The record: gzipped JSON lines, all that the checker is told. Times are monotonic seconds."""

import dataclasses
import datetime
import gzip
import json
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

FORMAT = 1
BUCKETS = 48
IDS_A_SECOND = 2**30  # Ids order the rows, and grow with the time of the record.
FEE_BUCKET = 0  # In the ledger, a row of this bucket has its amount as its fee, and any other has a null.
DAY_US = 86400 * 10**6
CHANGE_DEADLINE_S = 20  # The default of catalog_change_deadline.
VERSIONED, PLAIN = "/v1/tables/faultrun_versioned", "/v1/tables/faultrun_updated"
OPTIONAL_COLUMNS = ("a", "b", "c", "d")  # Of those two tables.
LABELS, LABELLED = "/v1/tables/faultrun_labels", "/v1/tables/faultrun_labelled"
GENERATION_ROWS = 500  # Of the table that is replaced.
EPOCH = datetime.datetime.fromtimestamp(0, datetime.UTC)
MICROSECOND = datetime.timedelta(microseconds=1)


def time_text(time_us: int) -> str:
    return (EPOCH + time_us * MICROSECOND).isoformat()


def time_us(text: str) -> int:
    return (datetime.datetime.fromisoformat(text) - EPOCH) // MICROSECOND


@dataclass(frozen=True, slots=True)
class Request:
    """All attempts with one `op` are the same request, whether retries, races or late replays."""

    kind: str  # write, misuse, call, lookup, receipt, rows, deploy, setup, or one of another client
    op: str
    method: str
    path: str
    body: str = ""  # Of a deploy or rollback: the artifact's SHA-256.
    key: str | None = None
    receipt: bool = False
    deadline_ms: int = 0  # Zero: the default.
    restored: bool = False  # It went to the cluster that was restored from the last backup.


@dataclass(slots=True)
class Exchange:
    request: Request
    url: str
    sent: float
    done: float
    status: int = 0  # Zero: no answer came, and `answer` says why.
    headers: dict[str, str] = field(default_factory=dict)
    answer: str = ""

    def problem(self) -> dict[str, Any]:
        """The fields of a refusal, if this is one."""
        try:
            fields = json.loads(self.answer) if self.status >= 400 else {}
        except ValueError:
            return {}
        return fields if isinstance(fields, dict) else {}

    def inconclusive(self) -> bool:
        return self.status == 0 or self.problem().get("retryable") is True

    def __str__(self) -> str:
        return f"{self.request.kind} {self.request.op} at {self.url}, {self.sent:.3f}-{self.done:.3f}: {self.status}"


@dataclass
class Record:
    exchanges: list[Exchange] = field(default_factory=list)
    events: list[dict[str, Any]] = field(default_factory=list)
    restored: list[Exchange] = field(default_factory=list)  # With the restored cluster. They are not among the others.

    def named(self, name: str) -> list[dict[str, Any]]:
        return [event for event in self.events if event["event"] == name]

    def of_kind(self, *kinds: str) -> list[Exchange]:
        return [exchange for exchange in self.exchanges if exchange.request.kind in kinds]


class RecordWriter:
    """Any thread may write."""

    def __init__(self, path: Path) -> None:
        self._file = gzip.open(path, "xt", compresslevel=1)  # noqa: SIM115
        self._lock = threading.Lock()
        self._start = time.monotonic()
        self.event("start", format=FORMAT, unix_time=time.time())

    def now(self) -> float:
        return time.monotonic() - self._start

    def event(self, name: str, **fields: Any) -> None:
        self._write({"event": name, "at": self.now(), **fields})

    def exchange(self, exchange: Exchange) -> None:
        self._write(dataclasses.asdict(exchange))

    def close(self) -> None:
        with self._lock:
            self._file.close()

    def _write(self, fields: dict[str, Any]) -> None:
        line = json.dumps(fields, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def read_record(path: Path) -> Record:
    """Gives the exchanges in the order in which they were sent."""
    record = Record()
    with gzip.open(path, "rt") as lines:
        for line in lines:
            fields = json.loads(line)
            if "event" in fields:
                record.events.append(fields)
            else:
                exchange = Exchange(Request(**fields.pop("request")), **fields)
                (record.restored if exchange.request.restored else record.exchanges).append(exchange)
    if [event["format"] for event in record.named("start")] != [FORMAT]:
        raise ValueError(f"{path} is not a record of format {FORMAT}")
    record.exchanges.sort(key=lambda exchange: exchange.sent)
    return record
