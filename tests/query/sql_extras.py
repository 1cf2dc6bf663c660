"""Random statements with outer joins, sets, dependent subqueries, lists and series. Each has a total order."""

from dataclasses import dataclass

from sql_relations import Relations


@dataclass
class Extras(Relations):
    def outer_join(self) -> str:
        shops, tags, kind = f"{self.table}_shops", f"{self.table}_tags", self.pick("right", "full", "left", "")
        on = self.pick("owner = account", "sort = kind and owner = score", f"owner = account and {self.condition(0)}")
        pair = f"({tags} {self.pick('', 'left', 'right', 'full')} join {shops} on sid = tid * 3 and rate > 0)"
        source = self.pick(
            f"{self.table} {kind} join {tags} on {on} {self.pick('', 'left', 'right')} join {shops} on sid = tid",
            f"{shops} {kind} join {self.table} on sid = shop left join {tags} on {on}",
            f"{self.table} {kind} join {pair} on {on}",
            f"{pair} {kind} join {self.table} on {on} and {self.tag_condition()}",
        )
        labels, numbers = ["tier", "sort", "tid is null", "coalesce(tier, kind)"], ["cap", "bonus", "coalesce(tid, 1)"]
        source += self.where(*self.pick_some([self.tag_condition(), "id is null", self.shop_condition()], 0, 1))
        if self.draw.random() < 0.25:
            return self.select(self.pick_some([*labels, *numbers, "id", "kind"], 1, 4), source)
        keys = self.pick_some([*labels, "flag"])
        measures = self.some(lambda: self.joined_measure(labels, numbers), 2)
        return self.select(keys + measures, source + (f" group by {', '.join(keys)}" if keys else ""))

    def join_using(self) -> str:
        key = self.pick("kind", "note", "score", "ts::date")
        one, other, third = (f"({self.groups(key)}) {name}" for name in "abc")
        kind, next_kind = (self.pick("right", "full", "left", "") for _ in range(2))
        return self.pick(
            f"select * from {one} natural {kind} join {other}{self.ending(2)}",
            self.select(["k", "a.k", "b.k", "a.v - b.v"], f"{one} {kind} join {other} using (k)"),
            self.select(["k", "b.k", "c.v"], f"{one} {kind} join {other} using (k) {next_kind} join {third} using (k)"),
        )

    def set_operation(self) -> str:
        columns = ", ".join(self.pick_some(["kind", "score", "flag", "account", "price", "ts::date"], 2, 2))

        def part() -> str:
            rows = f"select {columns} from {self.table}{self.where()}"
            return self.pick(rows, rows, f"{rows} group by 1, 2", f"({rows} order by 1, 2 limit 300)")

        def word() -> str:
            return self.pick("except", "intersect", "union") + self.pick("", " all")

        both = f"{part()} {word()} {part()}" + self.pick("", "", lambda: f" {word()} {part()}")
        return self.pick(
            both + self.ending(2),
            self.select(["x", "count(*)"], f"({both}) v (x, y) where y is not null group by 1"),
        )

    def first_rows(self) -> str:
        keys = ", ".join(self.pick_some(["account", "kind", "shop", "flag", "note", "ts::date"], 1, 2))
        first = self.pick("ts", "amount", "price", "ratio", "note", "big", "amount / 7") + self.direction()
        source = self.table + self.pick("", "", f" {self.pick('', 'left ')}join {self.table}_shops on sid = shop")
        source += self.where()
        rank = self.pick(f"row_number() over (partition by {keys} order by {first}, id)", "", "", "")
        rank = rank or f"{self.pick('rank', 'dense_rank')}() over (partition by {keys} order by {first})"
        test = self.pick("= 1", "<= 3", "= 2", "< 8") + self.pick("", "", " and kind = 'refund'", " and amount > 0")
        latest = f"select distinct on ({keys}) id, kind, amount from {source} order by {keys}, {first}, id"
        return self.pick(
            latest + self.pick("", " limit 9"),
            self.select(["kind", "sum(amount)", "max(id)"], f"({latest}) v where amount > 0 group by 1"),
            self.select(["id", "r"], f"(select id, kind, amount, {rank} as r from {source}) v where r {test}"),
            f"select distinct on (kind) kind, score, count(*) from {source} group by 1, 2 order by 1, 3 desc, 2",
        )

    def lists(self) -> str:
        value = self.pick("kind", "left(note, 4)", "score", "price", "ts::date", "flag")
        only = self.pick("", "", f" filter (where {self.condition(0)})")
        order = f"order by {self.pick('ts', 'price', 'kind', 'ratio')}{self.direction()}, id"
        array = f"array_agg({value} {order}){only}"
        measure = self.pick(
            f"string_agg({value}::text, {self.pick(self.text)} {order}){only}",
            f"string_agg(distinct kind, ', ' order by kind{self.direction()}){only}",
            *(array, f"({array})[{self.pick('1', '2', '99')}]", f"array_length({array}, 1)"),
            f"array_agg(distinct {value} order by {value}){only}",
        )
        key = self.pick("account", "kind", "flag")
        source = self.table + self.pick("", f" join {self.table}_tags on sort = kind and tid < 7")
        return f"select {key}, {measure} from {source}{self.where('id % 7 = 0')} group by 1 order by 1"

    def quantified(self) -> str:
        tags, word = f"{self.table}_tags", f"{self.sign()} {self.pick('all', 'any')}"
        tie = self.pick(self.tag_condition, self.tag_condition, "sort = kind", "owner < account")
        test = self.pick(
            f"{self.pick('price', 'score')} {word} (select {self.pick('bonus', 'owner')} from {tags} where {tie})",
            f"note {word} (select sort from {tags} where {tie})",
            f"amount {word} (select count(*) from {tags} where {self.tag_condition()} group by sort)",
            f"score {word} (array[{', '.join(self.some(self.constant, 3))}{self.pick('', ', null')}])",
            f"score {self.pick('= any', '<> all')} (array[shop, account, {self.pick('7', 'null')}]::bigint[])",
            "kind = any(string_to_array(concat(note, ',refund'), ','))",
            f"(account, id) {self.sign()} (shop, {self.pick('amount', '500')})",
            "(kind, account) in (('refund', 1), ('purchase', 2))",
        )
        return self.select([f"({test})", "count(*)", "sum(id)"], f"{self.table}{self.where()} group by 1")

    def grouping_sets(self) -> str:
        keys = self.pick_some(["kind", "flag", "score % 3", "ts::date", "month(ts)", "tier"], 2, 3)
        listed, (a, b) = ", ".join(keys), keys[:2]
        sets = self.pick(
            *(f"rollup ({listed})", f"cube ({listed})", f"{a}, rollup ({', '.join(keys[1:])})"),
            f"grouping sets (({listed}), ({b}), ())",
        )
        source = f"{self.table} left join {self.table}_shops on sid = shop" if "tier" in keys else self.table
        having = self.pick("", "", " having count(*) > 9", f" having {a} is null", f" having grouping({b}) = 1")
        items = [*keys, f"grouping({a}, {b})", self.measure(), f"({a} is null)"]
        return self.select(items, f"{source}{self.where()} group by {sets}{having}")

    def dependent_rows(self) -> str:
        """Of the columns `n` and `m`, for a row of the tags."""
        tie = self.pick("account = owner", "kind = sort", "kind = sort and amount > tid", "score < owner and id < 99")
        rows = f"from {self.table} where {tie}{self.pick('', f' and {self.condition(0)}')}"
        return self.pick(
            f"select amount as n, id as m {rows} order by {self.pick('ts', 'price', 'amount - tid')}"
            f"{self.direction()}, id limit {self.pick('1', '1', '3', '2 offset 1')}",
            f"select count(*) as n, {self.pick('sum(amount)', 'max(id * tid)', 'count(distinct shop)')} as m {rows}",
            f"select count(*) + tid as n, score % 3 as m {rows} group by 2{self.pick('', ' having count(*) > 2')}",
            f"select distinct score % 4 as n, owner as m {rows}",
            f"select sum(v) as n, max(v) as m from (select count(*) as v {rows} group by flag) g",
            f"select tid as n, owner as m {self.pick('union all', 'except')} select min(id), account {rows} group by 2",
            f"select rank() over (order by amount) as n, id as m {rows} and id < 300",
            "select tid * 2 as n, owner as m",
        )

    def dependent(self) -> str:
        tags = f"{self.table}_tags"
        where = self.pick("", f" where {self.tag_condition()}")
        rows = self.dependent_rows()
        join = self.pick(", lateral (%s) x", " left join lateral (%s) x on true", " join lateral (%s) x on n > tid")
        source = tags + join.replace("%s", rows) + where
        value = self.pick(
            f"(select n from ({rows}) x order by m, n limit 1)",
            f"(select sum(m) from ({rows}) x)",
            f"{self.pick('', 'not ')}exists (select 1 from ({rows}) x where n > 1)",
            f"owner {self.pick('in', 'not in', '< all')} (select m from ({rows}) x)",
            f"array(select m from ({rows}) x where n < 9 order by m desc limit 4)",
        )
        return self.pick(
            self.select(["tid", "n", "m"], source),
            self.select(["sort", "count(*)", "sum(n)"], source + " group by 1"),
            f"select tid, {value} from {tags}{where} order by 1",
        )

    def series(self) -> str:
        step = self.pick("1 day", "7 days", "36 hours", "1 month")
        days = f"generate_series(timestamp '2025-12-01', {self.moment()}::timestamp, interval '{step}') g (d)"
        numbers = f"generate_series({self.pick('1, tid % 4', '9, owner, -2', 'owner, 5', '1, 3')}) g (i)"
        array = self.pick("array[owner, tid, 3]", "string_to_array(sort || 'e', 'e')", "array[bonus, 1]")
        tags = f"{self.table}_tags"
        return self.pick(
            self.select(["d", "count(id)"], f"{days} left join {self.table} on date_trunc('day', ts) = d group by 1"),
            self.select(["tid", "i"], f"{tags}, {numbers}{self.pick('', ' where i <> 2', ' where i > tid % 3')}"),
            self.select(["sort", "sum(i)", "count(*)"], f"{tags} left join lateral {numbers} on true group by 1"),
            self.select(["tid", f"unnest({array})"], tags),
            self.select(["tid", "e", "o"], f"{tags}, unnest({array}) with ordinality u (e, o)"),
            self.select(["tid", "tid & 6", "tid >> 1", "(bonus::real)::float8"], tags),
        )

    def functions(self) -> str:
        pair = ", ".join(self.pick_some(["ratio", "score", "price", "amount"], 2, 2))
        age = (
            f"age({', '.join(self.pick_some(['ts', 'ts::date + 45', repr('2025-01-31 12:00') + '::timestamp'], 2, 2))})"
        )
        key = self.pick(
            "left(md5(note), 1)", "translate(note, 'aé☃n', '☃b')", f"extract({self.pick('month', 'year')} from {age})"
        )
        measure = f"{self.pick('corr', 'covar_pop', 'covar_samp', 'regr_slope', 'regr_intercept')}({pair})"
        return self.pick(
            self.select([key, "count(*)"], f"{self.table}{self.where()} group by 1"),
            f"select kind, {measure} from {self.table}{self.where()} group by 1 order by 1",
        )

    def signs_of_zeros(self) -> str:
        """A float travels before it divides. DuckDB loses the sign in what it sorts by, and in an outer column."""
        table, tags = self.table, f"{self.table}_tags"
        value = self.pick("ratio", "-ratio", "ratio * (score - 50)", "round(ratio / -400)")
        rows = f"select id, account, {value} as y from {table}{self.where()}"
        moved = self.pick("lag(y)", "lead(y, 2)", "first_value(y)")
        partition, kind = self.pick("account", "y * 1"), self.pick("", "right", "full")
        carried = self.pick(
            f"{rows} order by {self.pick('y * 1', 'y * 1 desc', 'ts desc', 'abs(y)')}, id limit 90",
            f"{rows} union all select tid, owner, null from {tags}",
            f"select id, account, {moved} over (partition by {partition} order by id) y from ({rows}) r",
            f"select distinct on (account) * from ({rows}) r order by account, abs(y), id",
            f"select id, owner account, y from ({rows}) r {kind} join {tags} on tid = id % 99",
        )
        source = f"({self.pick(rows, carried, carried)}) v"
        return self.pick(
            self.select(["id", "atan2(y, -1) < 0", "y::text"], source),
            self.select(
                ["y = 0", "atan2(y, -1 - tid) < 0", "count(*)"],
                f"{source} join {tags} on owner = account group by 1, 2",
            ),
            self.select(["y", "count(*)", "count(*) filter (where atan2(y, -1) < 0)"], f"{source} group by 1"),
            self.select(
                ["tid", f"exists (select 1 from {source} where account = owner and y = 0 and atan2(y, -1 - tid) < 0)"],
                tags,
            ),
        )

    def recursion(self) -> str:
        table, tags, union = self.table, f"{self.table}_tags", self.pick("union", "union all")
        start = f"select {self.pick('tid', 'tid % 5', 'owner')}, 0 from {tags} where {self.tag_condition()}"
        step = self.pick(
            f"select n * 2 - d, d + 1 from r where d < {self.pick('3', '9', 'n % 7')}",
            f"select owner, d + 1 from r {self.pick('', 'left')} join {tags} on tid = n where d < 4",
            f"select account, d + 1 from {table} join r on id = n * 3 + d{self.where('d < 5')}",
            f"select n + (select count(*) from {tags} where owner < n), d + 1 from r where d < 3",
            f"select n + 1, d + 1 from r where d < 6 and n not in (select sid from {table}_shops where sid % 4 = 0)",
        )
        named = f"with recursive r (n, d) as ({start} {union} {step})"
        ring = f"select tid from {tags} where tid < 3 union select owner from r, {tags} where tid = n"
        own = f"select tid, 0 {union} select n + coalesce(owner, 1) + 1, d + 1 from r where n < 60"
        return self.pick(
            f"{named} {self.select(['d', 'count(*)', 'sum(n)'], 'r group by 1')}",
            f"{named} {self.select(['n', 'd', 'kind'], f'r left join {table} on id = n where d <> 1')}",
            f"with recursive r (n) as ({ring}) {self.select(['n'], 'r')}",
            self.select(["tid", f"(with recursive r (n, d) as ({own}) select sum(n * d) from r)"], tags),
        )

    def everyday(self) -> str:
        patterns = "(values ('a%'), ('%e_'), ('n_2%'), (''), ('%!%'), (null)) p (pattern)"
        array, dividend = "string_to_array(kind, 'e')", self.pick("amount", "price", "big", "shop")
        key = self.pick(
            *(
                "ts::time",
                "seen::time > '12:00'",
                "extract(minute from ts::time)",
                "ascii(note)",
                "chr(account::int + 200)",
            ),
            f"note {self.pick('like', 'not ilike')} pattern{self.pick('', ' escape ' + repr('!'))}",
            f"(ts + {self.pick('score', '-account')} * interval '{self.pick('1 month', '2 years')}')::date",
            f"{self.pick('floor', 'ceil', 'round')}({dividend} / {self.pick('8', '0.5', '64')}) < 3",
            f"floor(extract(epoch from ts) / {self.pick('3600', '86400')})::bigint",
            *(f"array_to_string(({array})[1:{self.pick('1', '2', '9')}], '-')", f"{array} && array['r', 'purchas']"),
            f"make_timestamp(2026, 2, account % 28 + 1, account % 24, 5, {self.pick('0', '1.5')})",
        )
        measure = self.pick(
            *("count(distinct (kind, score))", "count(distinct (note, flag, ratio))", "max(ts::time)"),
            *("regr_count(ratio, price)", "max(sin(ratio) + atan2(score, 3))", "min(acos(fee) * radians(amount))"),
        )
        return f"select {key}, {measure} from {self.table}, {patterns}{self.where()} group by 1 order by 1"

    def query(self) -> str:
        return self.pick(
            *(self.outer_join, self.join_using, self.set_operation, self.first_rows, self.first_rows, self.lists),
            *(self.quantified, self.grouping_sets, self.dependent, self.dependent, self.series, self.functions),
            *(self.signs_of_zeros, self.recursion, self.everyday),
        )
