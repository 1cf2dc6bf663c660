"""One seed: a service on a cluster, and a few tables in turn, each changed and asked at random.

The seed decides every request and fault and their order. It does not decide what the nodes do by their timers.
"""

from __future__ import annotations

import json
import math
import os
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random
from typing import Any

from tests import harness

from . import calls, model, queries
from .model import Compare, Condition, Question
from .owners import Owners
from .questions import SECOND, StandingQuestion
from .schema import AXIS, EXACT_NUMBERS, KEY, TABLE, Row, Type, draw_schema, weighted
from .shapes import YEAR_2024_US, any_size
from .source import service_source
from .stages import LOOKUP, Function, Holder, Order, Stage, draw_stages
from .table import Table
from .target import Broken, Target
from .upsets import draw_upset
from .watchdog import LONGEST_STEP_S, SLOWEST_PACE_S_A_TABLE, Watchdog

STAGES = 9
STEPS = 60
SQL_CHANCE = 0.04  # That rankings in SQL come before a step.
SUMS_CHANCE = 0.08  # That a step for stored sums does.
SUMS_WAIT_S = 0.3  # Usually enough for new sums. Any answer is checked, with or without them.
# Calls that are sent at once, so that they share waves and find one another's work half done.
AT_ONCE = 6
# A table gets fewer steps if the model would otherwise read more rows than this, about five seconds' worth.
MOST_ROWS_MODELLED = 12_000_000
# Enough for several blocks before the newest 65,536 rows, which a grouped scan reads without a lexicon.
WORDY_ROWS = 140_000
# Of a new table, the keys of this many rows are written to the second.
MOST_OWNERS = 5000
# Retention's horizon moves on with the clock. The rows just after it are deleted, so that it meets none.
EXPIRY_GAP_US = 300 * SECOND
# Horizons lie between 1970 and the middle of 2024, which is in the past on any machine.
LATEST_HORIZON_US = YEAR_2024_US + 2 * 10**13


def is_wordy(seed: int) -> bool:
    """Such a seed has a string for its partition key, and now and then a table whose strings reach lexicons."""
    return seed % 10 in (0, 9)


@dataclass
class Outcome:
    seed: int
    counts: Counter[str] = field(default_factory=Counter)
    failures: list[str] = field(default_factory=list)
    seconds: float = 0
    cpu_s: float = 0  # Of the model, the compilers, the command line and the nodes.


class Run:
    def __init__(self, seed: int, folder: Path, tables: int, verbose: bool, until: float = math.inf) -> None:
        """No step starts once time.monotonic() has passed `until`."""
        self.outcome = Outcome(seed)
        self._tables, self._until = tables, until
        self._watchdog = Watchdog(LONGEST_STEP_S, LONGEST_STEP_S + tables * SLOWEST_PACE_S_A_TABLE)
        self._folder, self._verbose, self._began = folder, verbose, time.monotonic()
        self._random = random = Random(seed)
        self._sql_random = Random(f"{seed} sql")  # Its own, so that a seed's other requests do not depend on it.
        self._sums_random = Random(f"{seed} sums")  # Likewise.
        self._wordy = is_wordy(seed)
        self._schema = draw_schema(random)
        if self._wordy:
            self._schema = self._schema.with_column(KEY, replace(self._schema.columns[KEY], type=Type.STRING, scale=0))
        self._services = [draw_stages(random, self._schema, STAGES) for _ in range(weighted(random, {1: 5, 2: 1}))]
        self._live = 0
        self._versions: dict[int, int] = {}  # For each service that was deployed, its latest version.
        partitions = random.choice([1] if self._wordy else [1, 2, 3, 6, 6, 6, 12, 12, 40])
        self._target = Target(folder, partitions, self._wordy)
        self._pool = ThreadPoolExecutor(AT_ONCE)
        self._events: list[str] = []
        self._table: Table
        self._owners: Owners
        self._questions: list[StandingQuestion] = []
        self._rankings: list[queries.Ranking] = []  # The last that were drawn for this table.
        self._query_chance = 0.0
        self._failed_stages: set[int] = set()
        self._bring_back: Callable[[], None] | None = None

    def run(self) -> None:
        cpu_before_s = sum(os.times()[:4])
        try:
            self._watchdog.next_step()
            self._target.form(self._random)
            self._note(f"formed {self._target.shape} with {self._target.limits}")
            self._owners = Owners(self._random, self._target, self._schema)
            while self.outcome.counts["tables"] < self._tables and self._may_go_on():
                self._try_table(self.outcome.counts["tables"])
                self.outcome.counts["tables"] += 1
            self._target.inspect()
        except (Broken, AssertionError) as error:
            self._fail(str(error)[:3000])
        finally:
            self._watchdog.stop()
            self._pool.shutdown(wait=False, cancel_futures=True)
            self._target.close()
            self._pool.shutdown()
            self.outcome.counts.update(self._target.paths)
            self.outcome.seconds = time.monotonic() - self._began
            self.outcome.cpu_s = sum(os.times()[:4]) - cpu_before_s + sum(self._target.cpu_s.values())

    def _may_go_on(self) -> bool:
        self._watchdog.next_step()
        return time.monotonic() < self._until

    # ---- One table

    def _try_table(self, number: int) -> None:
        random = self._random
        # Each table has its own mix, without most kinds of change: together they would keep all caches cold.
        writes = {self._append: 6, self._backfill: 2, self._replace: 2, self._delete: 2, self._delete_key: 0.5}
        writes |= {self._expire: 0.5, self._update: 2, self._change_owners: 1}
        rare = {self._deploy_next: 0.2, self._reshape: 0.3, self._take_node_away: 0.4}
        rare |= {self._restart: 0.05, self._restore: 0.05, self._grow: 0.05, self._change_version_by: 0.2}
        steps: dict[Callable[[], None], float] = {self._ask_often: 10, self._ask_at_once: 2, self._new_question: 1}
        steps |= {step: weight for step, weight in writes.items() if random.random() < 0.5}
        steps |= {step: weight for step, weight in rare.items() if random.random() < 0.3}
        steps |= {step: 2 for step in (self._ask_during_write, self._disturb) if random.random() < 0.3}
        self._create_table(number)
        if number > 0 and random.random() < 0.15:
            random.choice([self._restart, self._restore])()
        if self._wordy:
            self._ask_after_a_lexicon()
        enough = self.outcome.counts["rows_modelled"] + MOST_ROWS_MODELLED
        for step in range(STEPS):
            if self.outcome.counts["rows_modelled"] > enough or not self._may_go_on():
                break
            if self._sql_random.random() < SQL_CHANCE:
                self._ask_in_sql()
            if self._sums_random.random() < SUMS_CHANCE:
                weighted(
                    self._sums_random, {self._repeat_sql: 2, self._upset: 2, self._spoil_sums: 2, self._purge: 1}
                )()
            weighted(random, steps)()
            if step >= STEPS // 3 and len(self._table.schema.columns) < len(self._schema.columns):
                self._add_column()
            if random.random() < 0.1:
                self._heal()
        self._heal()
        self._table.drop()

    def _create_table(self, number: int) -> None:
        random, schema = self._random, self._schema
        size = any_size(random, 50) - 1 if random.random() < 0.1 else 200 * any_size(random, 80)
        size = 20_000 * any_size(random, 5) if random.random() < 0.04 else size
        size = WORDY_ROWS if self._wordy and number % 8 == 0 else size
        # The live service then disagrees with the table, which lacks a column or has one of another type.
        if number > 0 and random.random() < 0.12:
            schema = replace(schema, columns=schema.columns[:-1])
        elif number > 0 and random.random() < 0.08:
            at = random.choice([at for at in range(4, len(schema.columns)) if schema.columns[at].type in EXACT_NUMBERS])
            scale = random.choice([each for each in (0, 1, 2, 4) if each != schema.columns[at].scale])
            schema = schema.with_column(at, replace(schema.columns[at], type=Type.DECIMAL, scale=scale))
        self._note(f"table {number}: about {size} rows in {schema}")
        self._table = Table(random, self._target, schema, len(self._schema.columns), size, self._wordy)
        if random.random() < 0.35:
            self._change_version_by()
        if number == 0:
            self._deploy(0)
        pieces = 8 if size == WORDY_ROWS else random.choice([1, 1, 3, 10])
        for _ in range(pieces):
            self._table.append(-(-size // pieces))
        self._owners.change([row[KEY] for row in self._table.rows.values()][:MOST_OWNERS])
        self._query_chance = random.choice([0, 0, 0, 0.5])
        self._failed_stages.clear()
        self._rankings = []
        self._questions = [self._draw_question() for _ in range(random.choice([2, 4, 8]))]

    def _changed_column(self) -> int | None:
        """The column that the service declares otherwise than the table has it."""
        have = self._table.schema.columns
        return next((at for at, column in enumerate(self._schema.columns) if column not in have), None)

    # ---- Questions

    def _draw_question(self) -> StandingQuestion:
        stage = self._random.choice([1, *range(1, len(self._stages))] * 3 + [0])
        timeline, sample = self._table.source.timeline, self._table.sample
        for _ in range(3):  # Questions that select no rows would otherwise be nearly half of all.
            drawn = StandingQuestion(self._random, self._schema, stage, timeline, sample, self._changed_column())
            if self._model(self._table.rows.values(), replace(drawn.next(), stage=0)) != [0]:
                break
        if windows := self._stages[stage].windows:
            drawn.narrow_windows(windows, self._indexed_columns())
        return drawn

    def _indexed_columns(self) -> list[int]:
        return [at for at, column in enumerate(self._table.schema.columns) if column.name in self._table.indexes]

    def _new_question(self) -> None:
        self._questions[self._random.randrange(len(self._questions))] = self._draw_question()

    def _ask_often(self) -> None:
        standing = self._random.choice(self._questions)
        for _ in range(self._random.choice([1, 3, 8, 25])):
            self._ask([standing.next()])

    def _ask_at_once(self) -> None:
        self._ask(self._several_questions())

    def _ask_during_write(self) -> None:
        """The write changes one partition, so a call with one round must see all of it or none."""
        table = self._table
        write = self._random.choice([table.append, table.backfill, table.replace, table.update, table.delete])
        questions = [each for each in self._several_questions() if self._stages[each.stage].then is None]
        self._note(f"{write.__name__} 1 during calls")
        self._ask(questions, meanwhile=lambda: write(1))
        self._ask(questions[-AT_ONCE:])

    def _disturb(self) -> None:
        """Sends calls that race large writes or run out of time. What they leave behind must not harm later ones."""
        random, table = self._random, self._table
        questions = self._several_questions()
        sent = [(self._prepare(question)[1], random.choice([1, 2, 4, 1000])) for question in questions * 2]
        pending = [self._pool.submit(self._target.call_once, *each) for each in sent]
        for _ in range(random.randrange(3)):
            self._write(random.choice([table.append, table.backfill, table.replace, table.update, table.delete]))
        for each in pending:
            each.result()
        self._ask(questions)

    def _several_questions(self) -> list[Question]:
        standing = self._random.choices(self._questions, k=2)
        return [self._random.choice(standing).next() for _ in range(2 * AT_ONCE)]

    @property
    def _stages(self) -> list[Stage]:
        return self._services[self._live]

    def _model(self, rows: Iterable[Row], question: Question) -> Any:
        return model.answer(self._stages, rows, self._owners.marks, question)

    def _prepare(self, drawn: Question) -> tuple[Question, calls.Call]:
        """The question for the model, and the call for the cluster."""
        asked, meant = calls.in_both_scales(drawn, self._schema, self._table.schema)
        call = calls.to_call(self._schema, asked, self._random.random() < self._query_chance)
        return meant, replace(call, wants_receipt=self._random.random() < 0.03)

    def _ask(self, drawn: list[Question], meanwhile: Callable[[], None] | None = None) -> None:
        prepared = [self._prepare(question) for question in drawn]
        states = [list(self._table.rows.values())]
        pending = [self._pool.submit(self._target.call, call) for _, call in prepared]
        if meanwhile:
            meanwhile()
            if (after := list(self._table.rows.values())) != states[0]:
                states.append(after)
        for (question, call), response in zip(prepared, pending, strict=True):
            right = [self._model(rows, question) for rows in states]
            self.outcome.counts["rows_modelled"] += len(states[0])
            self._judge(question, call, response.result(), right)

    def _judge(self, question: Question, call: calls.Call, response: harness.Response, right: list[Any]) -> None:
        stage, changed = self._stages[question.stage], self._changed_column()
        if self._verbose:
            print(f"    {call.method} {call.path} {calls.shortened(call.body)}: {response.status}")
        if changed is not None and calls.names_column(response, self._schema.columns[changed]):
            self.outcome.counts["refused_for_column"] += 1
            return
        if not stage.asks_for_room and self._is_cramped(response):
            self.outcome.counts["refused_for_budget"] += 1
            return
        self.outcome.counts["answers"] += 1
        self.outcome.counts["answers_of_two_tables"] += stage.joins_owners or stage.counts_marks
        self.outcome.counts[f"answers_of_{stage.function.value}"] += 1
        self.outcome.counts["answers_of_declared_rankings"] += stage.members[0].order != Order()
        self.outcome.counts["answers_by_labels"] += stage.members[0].holder is Holder.VIA
        self.outcome.counts["answers_of_windows"] += stage.windows > 0
        self.outcome.counts["answers_of_indexed_windows"] += stage.windows > 0 and any(
            each.windows and each.column in self._indexed_columns() for each in question.conditions
        )
        self.outcome.counts["answers_of_lookups"] += stage.join == LOOKUP
        self.outcome.counts["answers_of_no_rows"] += right[-1] == self._model([], question)
        if response.status != 200:
            difference = f"status {response.status}"
        elif changed in stage.columns:
            difference = "the stage read a column that the table does not have as declared"
        elif response.json() in right:
            return
        else:
            difference = calls.first_difference(response.json(), right[-1])
        self.outcome.counts["wrong"] += 1
        if question.stage not in self._failed_stages:
            self._failed_stages.add(question.stage)
            self._fail(
                f"wrong answer: {difference}",
                f"stage     {stage}",
                f"question  {calls.shortened(question)}",
                f"request   {calls.shortened(f'{call.method} {call.path} {call.body}')}",
                f"cluster   {calls.shortened(response.body.decode())}",
                *(f"model     {calls.shortened(each)}" for each in right),
            )

    def _is_cramped(self, response: harness.Response) -> bool:
        return "default_budget.call_bytes" in self._target.limits and calls.is_over_budget(response)

    def _ask_in_sql(self, for_lexicon: bool = False) -> None:
        rows = list(self._table.rows.values())
        self._note("rankings in SQL")
        self._rankings = queries.draw_rankings(self._sql_random, self._table.schema, rows, for_lexicon)
        self._repeat_sql()

    def _repeat_sql(self) -> None:
        """Only a question that has been asked before has stored sums."""
        rows = list(self._table.rows.values())
        for ranking in self._rankings:
            call = ranking.call()
            response = self._target.call(call)
            if self._is_cramped(response):
                self.outcome.counts["refused_for_budget"] += 1
                continue
            self.outcome.counts.update(["answers", "answers_of_sql"])
            given = queries.rows_of(response.body) if response.status == 200 else response.json()
            if given != (right := ranking.answer(rows)):
                self.outcome.counts["wrong"] += 1
                self._fail(f"wrong answer: {calls.shortened(calls.first_difference(given, right))}", call.body)

    def _ask_after_a_lexicon(self) -> None:
        """Asks every `key` function, before other calls have filled the caches in their own way."""
        self._ask_in_sql(for_lexicon=True)
        self._ask([Question(at) for at, stage in enumerate(self._stages) if stage.function is Function.KEY])

    # ---- Writes

    def _write(self, write: Callable[[int], None]) -> None:
        most = self._random.choice([3, 3, 3, 30, 30, 600])
        count = any_size(self._random, most)
        self._note(f"{write.__name__} {count}")
        write(count)

    def _append(self) -> None:
        self._write(self._table.append)

    def _backfill(self) -> None:
        self._write(self._table.backfill)

    def _replace(self) -> None:
        self._write(self._table.replace)

    def _update(self) -> None:
        self._write(self._table.update)

    def _change_owners(self) -> None:
        count = any_size(self._random, 300)
        self._note(f"change_owners {count}")
        self._owners.change([self._table.sample(KEY) for _ in range(count)])

    def _change_version_by(self) -> None:
        self._note(f"version_by {self._table.change_version_by()}")

    def _delete(self) -> None:
        self._write(self._table.delete)

    def _delete_key(self) -> None:
        self._note("delete_key")
        self._table.delete_key()

    def _reshape(self) -> None:
        self._table.source.reshape(self._table.schema, self._random.randrange(len(self._table.schema.columns)))

    def _add_column(self) -> None:
        self._note("add_column")
        self._table.schema = self._schema
        self._table.put()
        self._table.source.reshape(self._schema, len(self._schema.columns) - 1)
        self._table.replace(any_size(self._random, 300))

    def _expire(self) -> None:
        table = self._table
        if table.schema.order_by != AXIS or table.schema.columns[AXIS].type is not Type.TIME:
            return
        times = sorted(row[AXIS] for row in table.rows.values() if 0 <= row[AXIS] < LATEST_HORIZON_US)
        if not times or self._changed_column() is not None:
            return
        last = times[int(self._random.random() ** 3 * len(times))]
        in_the_way = [row for row in table.rows.values() if last < row[AXIS] <= last + EXPIRY_GAP_US]
        if len(in_the_way) > len(times) // 10:
            return
        table.delete_rows(in_the_way)
        self._note(f"expire up to {last}")
        self._heal()
        # Altering a table may end its caches. So the last rows expire a second later, under calls that have warmed
        # them again, and the retention stays until the same questions have been checked.
        questions = self._several_questions() + self._several_questions()
        warming = [self._prepare(question)[1] for question in questions]
        census = calls.to_call(self._schema, Question(0, (Condition(AXIS, Compare.LE, (last,)),)), False)
        table.put(retention_s=round(time.time() - last / SECOND) + 1)
        table.rows = {key: row for key, row in table.rows.items() if row[AXIS] > last}

        def expired() -> bool:
            list(self._pool.map(self._target.call, warming))
            return bool(self._target.call(census).ok() == [0])

        harness.eventually(expired, "rows to expire")
        self._ask(questions)
        table.put()
        self.outcome.counts["expiries"] += 1

    # ---- Stored sums

    def _upset(self) -> None:
        upset = draw_upset(self._sums_random, self._table.schema, list(self._table.rows.values()))
        if upset is None:
            return
        self._note(f"an outsider takes the lead in {upset.rankings[0].call().body}")
        self._rankings = upset.rankings
        self._repeat_sql()
        self._repeat_sql()
        time.sleep(SUMS_WAIT_S)
        self._table.append_with(upset.cells)
        time.sleep(SUMS_WAIT_S)
        self._repeat_sql()
        self._rankings = upset.later
        self._repeat_sql()
        self._rankings = upset.rankings
        self.outcome.counts["upsets"] += 1

    def _spoil_sums(self) -> None:
        self._note("spoil the files of sums")
        self._target.derived_files.spoil()

    def _purge(self) -> None:
        if self._bring_back is None:
            self._note("purge")
            self._target.cluster.cli("table", "purge", TABLE)
            self.outcome.counts["purges"] += 1

    # ---- Deploys

    def _deploy(self, service: int) -> None:
        folder = self._folder / f"service-{service}"
        if not folder.exists():
            folder.mkdir()
            (folder / "service.cc").write_text(service_source(self._schema, self._services[service]))
            harness.tallyhost("build", folder, "--output", folder / "service.wasm")
        path = f"/v1/services/{calls.SERVICE}"
        if service in self._versions and self._random.random() < 0.7:
            self._note(f"rollback to service {service}")
            reply = self._target.change("POST", f"{path}/rollback", json.dumps({"version": self._versions[service]}))
        else:
            self._note(f"deploy service {service}")
            reply = self._target.change("PUT", path, (folder / "service.wasm").read_bytes(), "application/wasm")
        self._versions[service], self._live = reply["version"], service

    def _deploy_next(self) -> None:
        if self._changed_column() is None:
            self._deploy((self._live + 1) % len(self._services))

    # ---- Nodes

    def _take_node_away(self) -> None:
        """Stops, kills, freezes or wipes one node, with calls under way. It stays away for some steps."""
        target, cluster = self._target, self._target.cluster
        self._heal()
        node = self._random.choice(cluster.ids)
        fault = self._random.choice(["stop", "kill", "pause", "wipe"] if target.shape["replicas"] > 1 else ["kill"])
        self._note(f"{fault} node {node}")
        cluster.await_healthy()
        target.inspect(node)

        def strike() -> None:
            {"stop": cluster.stop, "pause": cluster.pause}.get(fault, cluster.kill)(node)
            if fault == "wipe":
                cluster.wipe(node)
            if target.shape["replicas"] == 1:
                cluster.start(node)

        def bring_back() -> None:
            (cluster.resume if fault == "pause" else cluster.start)(node)
            target.away.discard(node)

        if target.shape["replicas"] > 1:
            target.away.add(node)
            self._bring_back = bring_back
        self._ask(self._several_questions(), meanwhile=strike)

    def _heal(self) -> None:
        if self._bring_back:
            self._note("bring the node back")
            self._bring_back()
            self._bring_back = None

    def _settle(self) -> None:
        self._heal()
        self._target.cluster.await_healthy()

    def _restart(self) -> None:
        self._settle()
        self._target.restart(self._random)
        self._note(f"restart with {self._target.limits}")

    def _restore(self) -> None:
        self._settle()
        self._target.restore(self._random)
        self._note(f"restore into {self._target.shape} with {self._target.limits}")

    def _grow(self) -> None:
        self._settle()
        self._note("grow")
        self._target.grow()

    # ---- Reports

    def _note(self, event: str) -> None:
        self._events.append(event)
        if self._verbose:
            print(f"{time.monotonic() - self._began:7.2f} {event}", flush=True)

    def _fail(self, what: str, *details: str) -> None:
        since = max([0, *(at for at, event in enumerate(self._events) if event.startswith("table "))])
        lines = [
            f"seed {self.outcome.seed} failed after {time.monotonic() - self._began:.1f} s: {what}",
            *details,
            f"nodes     {self._target.shape} with {self._target.limits}",
            f"history   {'; '.join(self._events[since:])}",
        ]
        self.outcome.failures.append("\n  ".join(lines))
