"""Draws changes of columns under writes, calls, restarts, backups and a standby, and compares all with a model."""

from __future__ import annotations

import copy
import json
import os
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path
from random import Random
from typing import Any

import pytest
from archives import now
from conftest import StartCluster
from fees import REUSE, SMALL_BLOCKS, Column, alter, ask, drop, first_columns, refusal, rename, schema_of, time_of
from fees import services as services
from harness import Cluster, Response
from test_standby import await_current

FIRST, LAST = map(int, os.environ.get("TALLYHOST_COLUMN_SEEDS", "1-2").split("-"))
STEPS = 45
KEYS = 12
NAMES = ["a", "b", "kind", "note", "price", "x", "y", "k"]
READ = ("k", "at", "kind", "a", "b")  # By the service.
Row = dict[int, Any]  # By the columns' tags.


@dataclass
class Service:
    number: int
    width: str
    tags: dict[str, int]


@dataclass
class Model:
    columns: list[Column] = field(default_factory=first_columns)
    rows: dict[tuple[int, int], Row] = field(default_factory=dict)
    service: Service | None = None
    indexed: int | None = None
    former_names: set[tuple[int, str]] = field(default_factory=set)  # With their columns' tags.

    def __post_init__(self) -> None:
        self.k, self.n, self.at = (self.named(name) for name in ("k", "n", "at"))

    def find(self, name: str) -> Column | None:
        return next((column for column in self.columns if column.name == name), None)

    def named(self, name: str) -> Column:
        return next(column for column in self.columns if column.name == name)

    def was_of_another(self, name: str, column: Column | None = None) -> bool:
        return any((other.tag, name) in self.former_names for other in self.columns if other is not column)

    def schema(self) -> dict[str, Any]:
        indexes = [column.name for column in self.columns if column.tag == self.indexed]
        return schema_of(
            self.columns, self.k.name, self.n.name, self.at.name, **({"indexes": indexes} if indexes else {})
        )

    def spell(self, row: Row) -> dict[str, Any]:
        return {
            column.name: time_of(row[column.tag]) if column is self.at else row.get(column.tag)
            for column in self.columns
        }

    def answer(self, route: str, minutes: range, keys: list[int] | None) -> Any:
        """None if the service meets a value that it cannot read."""
        assert self.service
        k, _, kind, a, b = self.service.tags.values()
        rows = [row for row in self.rows.values() if row[self.at.tag] in minutes and (not keys or row[k] in keys)]
        read = {"sums": (a, b), "best": (a,), "grouped": (b,)}[route]
        if self.service.width == "int32" and any(abs(row[tag]) >= 2**31 for row in rows for tag in read):
            return None
        by_kind: dict[str, dict[str, int]] = defaultdict(lambda: {"a": 0, "b": 0})
        by_key: dict[int, int] = defaultdict(int)
        for row in rows:
            by_kind[row[kind]]["a"] += row[a]
            by_kind[row[kind]]["b"] += row[b]
            by_key[row[k]] += row[a]
        best = [{"k": key, "a": by_key[key]} for key in sorted(by_key, key=lambda key: (-by_key[key], key))[:3]]
        return {"sums": by_kind, "best": best, "grouped": {"b": sum(row[b] for row in rows)}}[route]


def agrees(response: Response, expected: Any) -> bool:
    return refusal(response) == (422, "overflow") if expected is None else response.ok() == expected


def compare(cluster: Cluster, model: Model, draw: Random) -> None:
    assert cluster.retrying("GET", "/v1/tables/fees").ok() == model.schema()
    key = draw.randrange(KEYS)
    body = cluster.retrying("GET", f"/v1/tables/fees/rows?key={key}").body
    stored = sorted(json.loads(body, parse_float=Decimal)["rows"], key=lambda row: row[model.n.name])
    assert stored == [model.spell(row) for (k, _), row in sorted(model.rows.items()) if k == key]
    for column in model.columns:
        if column.type.startswith("int") and column is not model.k:
            values = [row[column.tag] for row in model.rows.values() if row.get(column.tag) is not None]
            sql = f'select count("{column.name}") as c, sum("{column.name}") as s from fees'
            assert ask(cluster, sql) == [{"c": len(values), "s": sum(values) if values else None}], sql
    for column in (column for column in model.columns if column.tag == model.indexed):
        values = [row.get(column.tag) for row in model.rows.values()]
        found = ask(cluster, f'select "{column.name}" as v from fees where "{column.name}" in (0, 1)')
        assert sorted(row["v"] for row in found) == sorted(value for value in values if value in (0, 1))
    for route in ("sums", "best", "grouped"):
        first = draw.choice([0, draw.randrange(len(model.rows))])
        minutes, keys = range(first, first + draw.choice([50, 10**6])), draw.choice([None, None, [key, 0]])
        question = {"from": time_of(minutes.start), "to": time_of(minutes.stop), **({"keys": keys} if keys else {})}
        assert agrees(cluster.call(f"fees/{route}", question), model.answer(route, minutes, keys)), (route, question)


class Run:
    def __init__(self, start_cluster: StartCluster, folder: Path, built: dict[str, Path], seed: int) -> None:
        self.start_cluster, self.folder, self.built = start_cluster, folder, built
        self.draw, self.model = Random(seed), Model()
        self.limits = {**SMALL_BLOCKS, "recent_rows_from_partitions": 1 if seed % 2 else 1000}
        self.cluster = start_cluster(partitions=3, limits=self.limits)
        self.versions: list[Service] = []
        self.keyed: list[tuple[str, Any, Any]] = []
        self.written = 0
        self.cluster.create_table("fees", self.model.schema())
        self.insert(700)
        self.deploy()

    # ---- Rows

    def value_of(self, column: Column) -> Any:
        draw = self.draw
        if column.nullable and draw.random() < 0.3:
            return None
        if column.type == "string":
            return draw.choice(["red", "green", "blue"])
        if column.type.startswith("decimal"):
            return Decimal(draw.randrange(10 ** int(column.type[8:-3]))).scaleb(-2)
        return draw.randrange(2**40) if column.type == "int64" and draw.random() < 0.02 else draw.randrange(-3, 50)

    def new_row(self, key: int | None = None) -> Row:
        model = self.model
        self.written += 1
        row = {column.tag: self.value_of(column) for column in model.columns}
        number = self.written + (2**33 if model.n.type == "int64" else 0)
        key = self.draw.randrange(KEYS) if key is None else key
        return {**row, model.k.tag: key, model.n.tag: number, model.at.tag: self.written}

    def body_of(self, rows: list[Row]) -> str:
        return json.dumps([self.model.spell(row) for row in rows], default=str)

    def post(self, path: str, body: str, key: str | None = None) -> Response:
        headers = {"Content-Type": "application/json", **({"Idempotency-Key": key} if key else {})}
        return self.cluster.retrying("POST", f"/v1/tables/fees/{path}", body, headers=headers)

    def keep(self, rows: list[Row]) -> None:
        self.model.rows.update({(row[self.model.k.tag], row[self.model.n.tag]): row for row in rows})

    def some_rows(self, count: int) -> list[Row]:
        return self.draw.sample(list(self.model.rows.values()), count)

    def insert(self, count: int = 60) -> None:
        old, new = self.some_rows(min(10, len(self.model.rows))), [self.new_row() for _ in range(count)]
        key, body = str(self.written), self.body_of(old + new)
        answer = self.post("rows", body, key).ok()
        assert answer == {"inserted": count, "duplicates": len(old)}
        self.keep(new)
        self.keyed.append((key, body, answer))

    def repeat(self) -> None:
        for key, body, answer in self.draw.sample(self.keyed, min(2, len(self.keyed))):
            assert self.post("rows", body, key).ok() == answer

    def update(self) -> None:
        model = self.model
        column = self.draw.choice([each for each in model.columns if each not in (model.k, model.n, model.at)])
        rows = [{**row, column.tag: self.value_of(column)} for row in self.some_rows(20)]
        parts = [{each.name: row[each.tag] for each in (model.k, model.n, column)} for row in rows]
        self.post("rows?on_conflict=update", json.dumps(parts, default=str)).ok()
        self.keep(rows)

    def delete(self) -> None:
        """It takes the wide values too, so that a service which reads 32 bits gets answers again."""
        tags = [column.tag for column in self.model.columns if column.type == "int64" and column is not self.model.n]
        wide = [row for row in self.model.rows.values() if any((row.get(tag) or 0) >= 2**31 for tag in tags)]
        rows = self.some_rows(10) + wide
        self.post("deletions", self.body_of(rows)).ok()
        self.model.rows = {key: row for key, row in self.model.rows.items() if row not in rows}

    # ---- Columns

    def is_read(self, column: Column) -> bool:
        return self.model.service is not None and column.tag in self.model.service.tags.values()

    def beside_traffic(self, change: Callable[[], Response], row: Row | None) -> Response:
        """One write and some calls are under way meanwhile. The row is of no column that may lose its meaning."""
        model, body = self.model, self.body_of([row] if row else [])
        possible = [model.answer("sums", range(10**6), None)]
        self.keep([row] if row else [])
        possible.append(model.answer("sums", range(10**6), None))
        with ThreadPoolExecutor(2) as pool:
            changed, written = pool.submit(change), pool.submit(self.post, "rows?unknown_columns=ignore", body)
            while not changed.done():
                answer = self.cluster.call("fees/sums", {}, node=2)
                assert (answer.json() if answer.status == 200 else refusal(answer)) in [
                    (422, "overflow") if each is None else each for each in possible
                ]
            written.result().ok()
            return changed.result()

    def rename_to(self, column: Column, name: str) -> None:
        old, query = column.name, REUSE if self.model.was_of_another(name, column) else ""
        if query:
            assert refusal(rename(self.cluster, "fees", old, name)) == (409, "breaks_writer")
        self.beside_traffic(lambda: rename(self.cluster, "fees", old, name, query), self.new_row()).ok()
        self.model.former_names.add((column.tag, old))
        column.name = name

    def free_name(self) -> str:
        return self.draw.choice([name for name in [*NAMES, f"c{self.written}"] if not self.model.find(name)])

    def rename(self) -> None:
        self.rename_to(self.draw.choice(self.model.columns), self.free_name())

    def swap_names(self) -> None:
        one, other = (self.model.find(name) or self.draw.choice(self.model.columns) for name in "ab")
        if one is not other:
            names = one.name, other.name
            self.rename_to(one, f"passing{self.written}")
            self.rename_to(other, names[0])
            self.rename_to(one, names[1])

    def put(self, change: Callable[[Model], None], *, reuses_name: bool = False) -> Response:
        wanted, path = copy.deepcopy(self.model), "/v1/tables/fees"
        change(wanted)
        if reuses_name:
            assert refusal(self.cluster.retrying("PUT", path, wanted.schema())) == (409, "breaks_writer")
            path += REUSE
        answer = self.beside_traffic(lambda: self.cluster.retrying("PUT", path, wanted.schema()), self.new_row())
        if answer.status == 200:
            change(self.model)
        return answer

    def widen(self) -> None:
        wider = {"int32": "int64", "decimal(6,2)": "decimal(15,2)"}
        if narrow := [column for column in self.model.columns if column.type in wider]:
            column = self.draw.choice(narrow)
            self.put(lambda model: setattr(model.named(column.name), "type", wider[column.type])).ok()

    def allow_nulls(self) -> None:
        model = self.model
        column = self.draw.choice([each for each in model.columns if each not in (model.k, model.n, model.at)])
        answer = self.put(lambda model: setattr(model.named(column.name), "nullable", True))
        assert refusal(answer) == ((409, "breaks_service") if self.is_read(column) else (200, None))

    def add(self) -> None:
        column = Column(self.free_name(), self.draw.choice(["int32", "int32", "string"]), nullable=True)
        reuses_name = self.model.was_of_another(column.name)
        self.put(lambda model: model.columns.append(copy.copy(column)), reuses_name=reuses_name).ok()

    def index(self) -> None:
        fit = [each.tag for each in self.model.columns if each.type.startswith("int") and each is not self.model.k]
        tag = self.draw.choice(fit)
        self.put(lambda model: setattr(model, "indexed", tag)).ok()

    def drop(self) -> None:
        model = self.model
        column = self.draw.choice([each for each in model.columns if not self.is_read(each)] + model.columns[-1:])
        answer = self.beside_traffic(lambda: drop(self.cluster, "fees", column.name), self.new_row())
        if column in (model.k, model.n, model.at) or column.tag == model.indexed:
            assert refusal(answer) == (409, "key_column")
        elif self.is_read(column):
            assert refusal(answer) == (409, "breaks_service")
        else:
            answer.ok()
            model.columns.remove(column)

    def replace(self) -> None:
        """With a schema that has the columns in another order, and one more that needs a value."""
        model, fresh = self.model, Column(self.free_name(), "int32")
        model.columns.append(fresh)
        self.draw.shuffle(model.columns)
        self.keep([{**row, fresh.tag: self.value_of(fresh)} for row in model.rows.values()])
        (self.folder / "schema.json").write_text(json.dumps(model.schema()))
        (self.folder / "rows.json").write_text(self.body_of(list(model.rows.values())))
        load = ("load", "fees", self.folder / "rows.json", "--replace", "--schema", self.folder / "schema.json")
        if model.was_of_another(fresh.name):
            refused = self.cluster.cli(*load, check=False)
            assert refused.returncode != 0 and "--reuse-names" in refused.stderr, refused.stderr
            alter(self.cluster, "fees", fresh.name, REUSE, type="int32").ok()
        self.cluster.cli(*load)
        for key, body, _ in self.keyed[-1:]:
            assert self.post("rows", body, key).status in (400, 422)
        self.keyed.clear()

    # ---- The rest

    def fits(self, width: str, columns: list[Column | None]) -> bool:
        k, at, kind, *fees = columns
        types = [column.type for column in (kind, *fees) if column and not column.nullable]
        return k is self.model.k and at is self.model.at and types == ["string", width, width]

    def deploy(self) -> None:
        columns = [self.model.find(name) for name in READ]
        for width, wasm in self.built.items():
            answer = self.cluster.retrying("PUT", "/v1/services/fees", wasm.read_bytes())
            assert answer.status == (200 if self.fits(width, columns) else 400), answer.body
            if answer.status == 200:
                tags = {name: self.model.named(name).tag for name in READ}
                self.model.service = Service(answer.json()["version"], width, tags)
                self.versions.append(self.model.service)

    def roll_back(self) -> None:
        earlier = self.draw.choice(self.versions[-5:])
        columns = [each for each in self.model.columns if each.tag in earlier.tags.values() and not each.nullable]
        if len(columns) == len(READ):
            answer = self.cluster.retrying("POST", "/v1/services/fees/rollback", {"version": earlier.number}).ok()
            self.model.service = Service(answer["version"], earlier.width, earlier.tags)
            self.versions.append(self.model.service)

    def restart(self) -> None:
        node = self.draw.choice(self.cluster.ids)
        self.cluster.kill(node)
        self.cluster.start(node)

    def take_steps(self, count: int, *more: Callable[[], None]) -> None:
        usual = [self.insert, self.update, self.delete, self.repeat, self.rename, self.swap_names, self.widen]
        usual += [self.allow_nulls, self.add, self.drop, self.index, self.deploy, self.roll_back]
        steps = [*self.draw.choices(usual, k=count), self.widen, self.drop, *more]
        self.draw.shuffle(steps)
        for step in steps:
            print(step.__name__, [(column.name, column.type, column.nullable) for column in self.model.columns])
            step()
            if step.__name__ in ("widen", "allow_nulls", "add"):
                self.insert()
            compare(self.cluster, self.model, self.draw)

    def check_restore(self, source: Path, model: Model, *flags: str, partitions: int = 3) -> None:
        restored = self.start_cluster(nodes=1, partitions=partitions, limits=self.limits)
        restored.cli("restore", source, *flags)
        compare(restored, model, self.draw)
        restored.down()


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_drawn_changes(start_cluster: StartCluster, tmp_path: Path, services: dict[str, Path], seed: int) -> None:
    run = Run(start_cluster, tmp_path, services, seed)
    cluster, archive = run.cluster, tmp_path / "archive"
    cluster.cli("archive", "start", archive)
    standby = start_cluster(nodes=1, partitions=3, limits=run.limits)
    standby.cli("restore", archive, "--follow")

    run.take_steps(STEPS // 3, run.restart)
    cluster.cli("backup", tmp_path / "backup")
    await_current(standby)  # The archive has a cut just before that time, and one just after it.
    saved, saved_at = copy.deepcopy(run.model), now()
    await_current(standby)
    compare(standby, run.model, run.draw)
    run.take_steps(STEPS // 3, run.replace)
    await_current(standby)
    compare(standby, run.model, run.draw)
    run.check_restore(archive, saved, f"--to={saved_at}")
    run.check_restore(tmp_path / "backup", saved, partitions=2 + seed % 2)

    def purge() -> None:
        cluster.cli("table", "purge", "fees")

    run.take_steps(STEPS // 3, purge, run.restart)
    await_current(standby)
    compare(standby, run.model, run.draw)
    assert [cluster.metric("reuse_differences_total", node) for node in cluster.ids] == [0, 0, 0]
