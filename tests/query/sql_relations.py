"""Random statements over several tables: rows, joins, subqueries, unions and windows. Each has a total order."""

import random
from dataclasses import dataclass
from typing import Any

from sql_questions import KINDS, NOTES, Questions, Twins

SHOPS = {
    "sid": ("int32", "integer", False),
    "tier": ("string", "varchar", True),
    "cap": ("int64", "bigint", True),
    "rate": ("decimal(6,3)", "decimal(6,3)", False),
    "weight": ("float64", "double", True),
}
# Its keys repeat, and may be null.
TAGS = {
    "tid": ("int64", "bigint", False),
    "sort": ("string", "varchar", True),
    "day": ("timestamp", "timestamp", False),
    "owner": ("int64", "bigint", True),
    "bonus": ("decimal(5,2)", "decimal(5,2)", True),
}


def draw_shop(draw: random.Random, sid: int) -> dict[str, Any]:
    return {
        "sid": sid,
        "tier": draw.choice(["low", "high", *NOTES[:4], None]),
        "cap": draw.choice([None, 0, 100, draw.randrange(1000)]),
        "rate": f"{draw.randrange(-100, 2000) / 1000:.3f}",
        "weight": draw.choice([None, draw.randrange(1, 40) / 8]),
    }


def add_table(twins: Twins, suffix: str, columns: dict[str, tuple[str, str, bool]], rows: list[dict[str, Any]]) -> None:
    """It is named after the twins' table, and its first column is its key."""
    name, key = f"{twins.table}_{suffix}", next(iter(columns))
    described = [{"name": each, "type": kind, "nullable": null} for each, (kind, _, null) in columns.items()]
    twins.cluster.create_table(name, {"columns": described, "partition_by": key, "primary_key": [key]})
    twins.cluster.insert(name, rows)
    twins.copy(name, columns, rows)


def add_accounts(twins: Twins, seed: int) -> None:
    """Too many to send under a small `call_bytes`."""
    draw = random.Random(seed)
    add_table(twins, "accounts", SHOPS, [draw_shop(draw, sid) for sid in range(12_000) if draw.random() < 0.8])


def add_small_tables(twins: Twins, seed: int) -> None:
    draw = random.Random(seed)
    add_table(twins, "shops", SHOPS, [draw_shop(draw, sid) for sid in range(-5, 1500) if draw.random() < 0.8])
    tags = [
        {
            "tid": tid,
            "sort": draw.choice([*KINDS, "other", None]),
            "day": f"2026-01-{draw.randint(1, 12):02}T00:00:00Z",
            "owner": draw.choice([None, draw.randrange(5), draw.randrange(120), draw.randrange(120)]),
            "bonus": draw.choice([None, "1.50", f"{draw.randrange(5000) / 100:.2f}"]),
        }
        for tid in range(40)
    ]
    add_table(twins, "tags", TAGS, tags)


@dataclass
class Relations(Questions):
    def ending(self, columns: int, limit: bool = True) -> str:
        numbers = self.draw.sample(range(1, columns + 1), columns)
        order = ", ".join(f"{number}{self.pick('', self.direction)}" for number in numbers)
        rest = self.pick("", " limit 1", " limit 7", " limit 40", " limit 5 offset 3") if limit else ""
        return f" order by {order}{rest}"

    def select(self, items: list[str], rest: str) -> str:
        named = ", ".join(f"{item} as c{number}" for number, item in enumerate(items, start=1))
        return f"select {named} from {rest}{self.ending(len(items))}"

    def where(self, *more: str) -> str:
        conditions = [*more, *self.pick_some([self.condition(1), f"ts >= {self.moment()}"])]
        return f" where {' and '.join(conditions)}" if conditions else ""

    def pick_some(self, choices: list[str], least: int = 0, most: int = 2) -> list[str]:
        return self.draw.sample(choices, self.draw.randint(least, min(most, len(choices))))

    def rows(self) -> str:
        if self.draw.random() < 0.3:
            first = self.pick("ts desc", "ts", lambda: self.key() + self.direction())
            return f"select * from {self.table}{self.where()} order by {first}, id{self.direction()} limit 9"
        items = self.some(lambda: self.pick(self.key, self.key, "ts", "id", "amount / 7"), 4)
        return self.select(items, self.table + self.where())

    def shop_condition(self) -> str:
        return self.pick(
            *("tier = 'high'", "tier is null", "cap > 100", "sid < 20", "rate > 1", "coalesce(cap, 0) = 0"),
            *("tier <> 'low'", "sid % 2 = 0", "tier = 'none'"),
        )

    def tag_condition(self) -> str:
        return self.pick("bonus > 10", "bonus is null", "tid < 12", "sort <> 'purchase'", "owner < 5", "tid < 0")

    def joined(self) -> tuple[str, list[str], list[str], list[str]]:
        """FROM, and the labels, the numbers and the conditions that its small tables give."""
        shops, tags = f"{self.table}_shops", f"{self.table}_tags"
        narrow = f"(select * from {shops} where {self.shop_condition()}) s"
        to_shop = self.pick("sid = shop", "shop = sid", "sid = score", "sid = shop % 50", "sid = price")
        to_shop += self.pick("", "", "", f" and {self.shop_condition()}", " and amount > cap", " and flag")
        to_tag = self.pick("owner = account", "sort = kind and day = ts::date", "sort = kind and owner = score")
        to_tag += self.pick("", "", f" and {self.tag_condition()}", " and bonus < price")
        join, other = self.pick("join", "left join"), self.pick("join", "left join")
        of_shops = (["tier", "cap is null", "coalesce(tier, kind)"], ["cap", "rate", "coalesce(cap, 1)"])
        of_tags = (["sort", "owner", "day"], ["bonus", "tid"])
        # Beside a sum, which has 38 digits, DuckDB would drop those of a finer decimal.
        totals = f"(select owner, sum(bonus)::numeric(9, 2) bonus, count(*) tid from {tags} group by owner) g"
        choices = [
            (f"{self.table} {join} {self.pick(shops, shops, narrow)} on {to_shop}", [of_shops]),
            (f"{shops} {join} {self.table} on {to_shop}", [of_shops]),
            (f"{self.table} {join} {tags} on {to_tag}", [of_tags]),
            (f"{self.table} {join} {shops} on {to_shop} {other} {tags} on {to_tag}", [of_shops, of_tags]),
            (f"{tags} {join} {self.table} on {to_tag} {other} {shops} on sid = tid", [of_shops, of_tags]),
            (f"{self.table} {join} {totals} on owner = account", [(["owner", "tid"], ["bonus", "tid"])]),
        ]
        source, parts = self.draw.choice(choices)
        labels, numbers = [each for own, _ in parts for each in own], [each for _, own in parts for each in own]
        conditions = [f"{self.draw.choice(numbers)} {self.sign()} {self.pick('1', '10', 'score')}"]
        return source, labels, numbers, [*conditions, f"({self.draw.choice(labels)}) is {self.pick('', 'not ')}null"]

    def joined_measure(self, labels: list[str], numbers: list[str]) -> str:
        own, number = self.pick("amount", "price", "score", "fee"), self.draw.choice(numbers)
        test = f"{self.draw.choice(numbers)} > {self.constant()}"
        value = self.pick(
            *(own, number, f"{own} * {number}", f"{number} * {own} * 2", f"{own} - {number}", "ratio"),
            *(f"case when {test} then {own} else {self.pick('0', '1', number)} end", f"coalesce({own}, {number})"),
        )
        only = self.pick("", "", f" filter (where {test})", lambda: f" filter (where {self.condition(0)})")
        return self.pick(
            *[f"{self.pick('sum', 'sum', 'count', 'min', 'max', 'avg')}({value}){only}"] * 4,
            *(f"count(*){only}", f"count(distinct {self.pick('account', 'kind', *labels)}){only}", f"max(note){only}"),
        )

    def join(self) -> str:
        source, labels, numbers, conditions = self.joined()
        source += self.where(*self.pick_some(conditions, 0, 1))
        if self.draw.random() < 0.1:
            columns = ", ".join(["id", *labels, *numbers])
            order = f"{self.pick('ts desc', 'amount', 'note desc')}, id"
            if "_tags" not in source and not source.startswith(f"{self.table}_shops"):
                return f"select {columns} from {source} order by {order} limit 12"
        if self.draw.random() < 0.25:
            return self.select(self.pick_some([*labels, *numbers, "id", "kind", self.exact()], 1, 4), source)
        keys = self.pick_some([*labels, "kind", "flag"])
        measures = self.some(lambda: self.joined_measure(labels, numbers), 3)
        return self.select(keys + measures, source + (f" group by {', '.join(keys)}" if keys else ""))

    def join_by_partition_key(self) -> str:
        """With the table of add_accounts()."""
        accounts, join = f"{self.table}_accounts", self.pick("join", "left join")
        on = "sid = account" + self.pick("", "", f" and {self.shop_condition()}", " and amount > cap", " and flag")
        on += self.pick("", "", "", " and cap = score", " and sid in (1, 2, 7)")
        source = self.pick(f"{self.table} {join} {accounts} on {on}", f"{accounts} {join} {self.table} on {on}")
        source += self.pick("", "", f" {self.pick('join', 'left join')} {self.table}_tags on sort = kind and tid < 9")
        source += self.where(*self.pick_some(["cap > 1", "tier is null", "rate < score", "account % 2 = 0"], 0, 1))
        if self.draw.random() < 0.3:
            exists = f"exists (select 1 from {accounts} where {on})"
            among = f"account in (select sid from {accounts} where {self.shop_condition()})"
            again = f"exists (select 1 from {self.table} i where i.account = o.account and i.id = o.id + 97)"
            test = self.pick("", "not ") + self.pick(exists, exists, among, again)
            return self.pick(
                self.select(["kind", "count(*)", "sum(price)"], f"{self.table} o{self.where(test)} group by 1"),
                self.select([f"({test})", "max(id)"], f"{self.table} o{self.where()} group by 1"),
                f"select id, {test} from {self.table} o{self.where()} order by amount, id limit 20",
            )
        labels, numbers = ["tier", "cap is null", "coalesce(tier, kind)"], ["cap", "rate", "coalesce(cap, 1)"]
        keys = self.pick_some([*labels, "kind", "flag"])
        measures = self.some(lambda: self.joined_measure(labels, numbers), 3)
        return self.select(keys + measures, source + (f" group by {', '.join(keys)}" if keys else ""))

    def join_with_many_groups(self) -> str:
        """Hosts would have to send a group for each row."""
        source, labels, numbers, conditions = self.joined()
        while not source.startswith(f"{self.table} "):
            source, labels, numbers, conditions = self.joined()
        source += self.where(*self.pick_some([*conditions, self.subquery_test()]))
        keys = self.pick_some([*labels, "kind"])
        measures = [f"sum(id % ({self.draw.choice(numbers)} + 5000))", self.joined_measure(labels, numbers)]
        return self.pick(
            self.select(keys + measures, source + (f" group by {', '.join(keys)}" if keys else "")),
            self.select([f"max(id % 1000 + {self.subquery_value()} * id)"], self.table + self.where()),
        )

    def subquery_test(self) -> str:
        shops, tags, negation = f"{self.table}_shops", f"{self.table}_tags", self.pick("", "not ")
        top = f"select account from {self.table} group by 1 order by sum(amount) desc, 1 limit 5"
        tie = self.pick("owner = account", "sort = kind and day = ts::date", "owner = score", "bonus > price")
        return self.pick(
            f"{self.pick('shop', 'score', 'price', 'ratio')} {negation}in "
            f"(select {self.pick('sid', 'cap', 'sid + 1')} from {shops} where {self.shop_condition()})",
            f"{self.pick('kind', 'note')} {negation}in (select sort from {tags} where {self.tag_condition()})",
            f"account {negation}in ({top})",
            f"score {negation}in (select owner from {tags} where sort = kind and {self.tag_condition()})",
            f"(kind, account) in (select sort, owner from {tags} where {self.tag_condition()}) is true",
            f"{negation}exists (select * from {tags} where {tie} and {self.pick(self.tag_condition, 'flag')})",
            f"{negation}exists (select 1 from {tags} where {self.tag_condition()})",
            f"{negation}exists (select 1 from {tags} where owner = account group by sort having count(*) > 1)",
            f"amount {self.sign()} {self.subquery_value()}",
            f"ts > (select max(ts) from {self.table}) - interval '9 days'",
        )

    def subquery_value(self) -> str:
        shops, tags = f"{self.table}_shops", f"{self.table}_tags"
        total = self.pick("count(*)", "sum(bonus)", "max(tid) + 1", "coalesce(sum(tid), 0)", "count(distinct sort)")
        return self.pick(
            f"(select {total} from {tags} where {self.tag_condition()})",
            f"(select {total} from {tags} where {self.pick('owner = account', 'sort = kind and owner = score')})",
            f"(select {self.pick('cap', 'rate', 'cap + amount', '1')} from {shops} where sid = shop)",
            f"(select bonus from {tags} where owner = account order by day desc, tid limit 1)",
        )

    def subquery(self) -> str:
        test = self.pick(self.subquery_test, lambda: f"({self.subquery_test()} or {self.condition(0)})")
        value = self.pick(self.subquery_value, lambda: f"({self.subquery_test()})")
        count = f"(select count(*) from {self.table}_tags where owner = account)"
        return self.pick(
            lambda: self.select(["kind", self.measure()], f"{self.table}{self.where(test)} group by 1"),
            lambda: self.select(["id", value], self.table + self.where(*self.pick_some([test], 0, 1))),
            lambda: self.select([value, "count(*)", "sum(price)"], f"{self.table}{self.where()} group by 1"),
            lambda: self.select([f"sum({self.subquery_value()})"], self.table + self.where()),
            lambda: self.select(["account", count], f"{self.table} group by 1 having count(*) > 20 + {count}"),
        )

    def window(self, partitions: list[str], order: str, unique: str, values: list[str]) -> str:
        """`order` is an integer with ties, which `unique` breaks."""
        value, direction = self.draw.choice(values), self.direction()
        by = f"partition by {', '.join(partitions)} " if partitions else ""
        ties, total = f"{by}order by {order}{direction}", f"{by}order by {order}{direction}, {unique}"
        ends = [
            "unbounded preceding",
            "3 preceding",
            "1 preceding",
            "current row",
            "2 following",
            "unbounded following",
        ]
        start = self.draw.randrange(5)
        frame = f"between {ends[start]} and {ends[self.draw.randrange(max(start, 1), 6)]}"
        fold = f"{self.pick('sum', 'min', 'max', 'avg', 'count')}({value})"
        fold += self.pick("", "", f" filter (where {order} > 3)")
        return self.pick(
            f"{self.pick('rank', 'dense_rank', 'percent_rank', 'cume_dist')}() over ({ties})",
            f"{self.pick('row_number()', 'ntile(3)', 'ntile(50)')} over ({total})",
            f"{self.pick('lag', 'lead')}({value}{self.pick('', ', 2', ', 1, 0', ', 0')}) over ({total})",
            f"{self.pick(f'first_value({value})', f'last_value({value})', f'nth_value({value}, 2)')} "
            f"over ({total}{self.pick('', f' rows {frame}')})",
            *(f"{fold} over ({by})", f"{fold} over ({ties})", f"{fold} over ({total} rows {frame})"),
            f"{fold} over ({by}order by coalesce({order}, 0){direction} range {frame})",
        )

    def windows_of_groups(self) -> str:
        values = ["count(*)", "sum(price)", "max(score)", "sum(ratio)"]
        windows = self.some(lambda: self.window(self.pick_some(["kind"], 0, 1), "score", "kind", values), 3)
        items = ", ".join(f"{window} as w{number}" for number, window in enumerate(windows))
        having = self.pick("", " having count(*) > 2")
        groups = f"select kind, score, {items} from {self.table}{self.where()} group by 1, 2{having}"
        return self.pick(groups, f"select * from ({groups}) v where w0 > 1") + " order by 1, 2 limit 60"

    def windows_of_rows(self) -> str:
        partitions = self.pick("account", "account", "account, kind", "kind").split(", ")
        windows = self.some(lambda: self.window(partitions, "score", "id", ["amount", "price", "ratio"]), 2)
        items = ", ".join(f"{window} as w{number}" for number, window in enumerate(windows))
        before = "lag(note) over (partition by account order by ts, id) as before"
        rows = f"select id, kind, shop, {items}, {before} from {self.table}{self.where()}"
        return self.pick(
            f"{rows} order by id{self.direction()} limit 30",
            self.select(["kind", "count(w0)", "max(before)"], f"({rows}) v where w0 {self.sign()} 2 group by 1"),
            self.select(
                ["tier", "count(before)", "min(w0)"], f"({rows}) v join {self.table}_shops on sid = shop group by 1"
            ),
            self.select(["id", "before"], f"({rows}) v where w0 {self.sign()} 2"),
            f"select count(*) from ({rows}) v",
        )

    def groups(self, key: str) -> str:
        total = self.pick("count(*)", "sum(amount)", "sum(price)", "min(score)", "count(distinct account)")
        return f"select {key} as k, {total} as v from {self.table}{self.where()} group by 1"

    def nested(self) -> str:
        key = self.pick("kind", "note", "score", "account", "ts::date")
        one, other, test = self.groups(key), self.groups(key), f"v {self.sign()} {self.constant()}"
        inner = self.pick(
            *(one, f"{one}{self.ending(2)}", f"{one} union all {other}", f"{one} union {other}"),
            f"({one}{self.ending(2)}) union all {other} union all select null, 1.25",
            f"select distinct k is null as k, v from ({one}) i",
            f"select {key} as k, amount as v from {self.table}{self.where()}",
            f"select {key} as k, score as v from {self.table}{self.where()}{self.ending(2)}",
        )
        outer = self.pick(
            lambda: self.select(["k", "v"], f"n{self.pick('', f' where {test}', ' where k is not null')}"),
            lambda: self.select(["v", "count(*)", "max(k)"], f"n{self.pick('', f' where {test}')} group by 1"),
            lambda: self.select(["sum(v)", "avg(v)", "count(distinct k)"], "n"),
            lambda: self.select(["k", "v"], "n where v >= (select avg(v) from n)"),
            lambda: self.select(["count(*)", "sum(n.v - m.v)"], f"n {self.pick('', 'left ')}join n m using (k, v)"),
            lambda: f"select distinct v from n{self.ending(1)}",
        )
        return f"with n as ({inner}) {outer}"

    def query(self) -> str:
        return self.pick(
            *(self.rows, self.join, self.join, self.join, self.subquery, self.subquery, self.nested, self.nested),
            *(self.windows_of_groups, self.windows_of_rows),
        )
