"""Random queries with functions of times, strings and numbers, and with statistics, for a table of sql_questions."""

from sql_questions import Questions

ZONES = ["America/New_York", "Europe/Dublin", "Australia/Lord_Howe", "Asia/Kathmandu", "Africa/Cairo", "UTC"]
# They move the table's times to where clocks change, also in years that no plan lists.
SHIFTS = ["0 days", "30 days", "8 months", "-50 years", "40 years 1 month", "350 years 8 months", "5000 years 1 month"]
PATTERNS = ["%Y-%m", "%y%j %A %b", "%G-W%V-%u", "%d.%-m. %H:%M:%S.%f", "%I%p %% %B %a %g"]


class Functions(Questions):
    """DuckDB's `ts` has no zone, so a time says which type it means wherever that counts."""

    def zone(self) -> str:
        return f"'{self.draw.choice(ZONES)}'"

    def time(self) -> str:
        shifted = f"(ts + interval '{self.draw.choice(SHIFTS)}')"
        return self.pick(
            *("ts", shifted, f"({shifted} - interval '{self.pick('1.5 hours', '90m', '2 days 03:04:05.5')}')"),
            *[f"({shifted}::timestamptz at time zone {self.zone()})"] * 2,
            f"({shifted}::timestamp at time zone {self.zone()})::timestamp",
            f"(date_trunc('day', ts::timestamptz at time zone {self.zone()}) at time zone {self.zone()})::timestamp",
            f"(ts + score * interval '{self.pick('1 day', '7 minutes')}')",
            "to_timestamp(floor(extract(epoch from ts) / 300) * 300)::timestamp",
            "make_date(2000 + score, account % 12 + 1, 28)::timestamp",
            "ts::date::text::timestamp",
        )

    def interval(self) -> str:
        return f"({self.time()} - {self.pick('ts', self.time, 'ts::date')})"

    def string(self, depth: int = 2) -> str:
        if depth == 0 or self.draw.random() < 0.25:
            return self.pick("kind", "note", "note", "nullif(kind, 'refund')")

        def inner() -> str:
            return self.string(depth - 1)

        def part() -> str:
            return self.pick("'a'", "'é'", "'e'", "'ur'", "' ☃'", "kind")

        count = self.pick("0", "1", "3", "-2", "20", "account % 5")
        flags = self.pick("", ", 'g'", ", 'i'")
        return self.pick(
            lambda: f"{self.pick('upper', 'lower', 'reverse', 'trim', 'ltrim', 'rtrim')}({inner()})",
            lambda: f"trim({self.pick('both', 'leading', 'trailing')} {part()} from {inner()})",
            lambda: f"{self.pick('left', 'right')}({inner()}, {count})",
            lambda: f"substring({inner()} from {self.pick('0', '1', '2', '9')} {self.pick('', f'for {count}')})",
            lambda: f"{self.pick('lpad', 'rpad')}({inner()}, ({count})::int, {part()})",
            lambda: f"replace({inner()}, {part()}, {self.pick(part, repr(''))})",
            lambda: f"split_part({inner()}, {part()}, {count})",
            lambda: f"repeat(left({inner()}, 9), {count})",
            lambda: f"({inner()} || {self.pick(inner, part, 'score', 'price', 'flag', 'ts::date')})",
            lambda: f"{self.pick('concat', 'concat_ws')}({part()}, {inner()}, score, {inner()})",
            lambda: f"regexp_replace({inner()}, '([aN])(.)', '\\2-\\1'{flags})",
            lambda: f"regexp_extract({inner()}, '(\\w)[aeï]+', {self.pick('0', '1')})",
            lambda: f"{self.pick('big', 'price', 'ratio', 'flag', self.interval, 'ts::timestamptz')}::varchar",
            lambda: f"{self.time()}::timestamp::text",
            lambda: f"strftime({self.time()}, '{self.draw.choice(PATTERNS)}')",
            lambda: f"{self.pick('dayname', 'monthname')}({self.time()})",
        )

    def integer(self) -> str:
        unit = self.pick("second", "minute", "hour", "day", "week", "month", "quarter", "year")
        part = self.pick(unit, "isodow", "isoyear", "decade", "millisecond", "microseconds")
        return self.pick(
            lambda: f"extract({part} from {self.time()})",
            lambda: f"extract({self.pick('day', 'hour', 'minute', 'second')} from {self.interval()})",
            lambda: f"date_diff('{unit}', ts, {self.time()})",
            lambda: f"({self.time()}::date - ts::date)",
            lambda: f"{self.pick('length', 'strlen')}({self.string()})",
            lambda: f"position({self.pick(self.text, 'left(kind, 1)')} in {self.string()})",
            lambda: f"{self.pick('sign', 'trunc')}({self.pick('price', 'amount', 'ratio')})::int",
            *("ratio::int", "price::text::int", "substr(score::text, -1)::bigint", "mod(amount, 7)"),
            *("round(amount, -2)", "trunc(price, 1)", "ratio::numeric(9, 3)", "fee::text::numeric(5, 2)"),
        )

    def float_of_functions(self) -> str:
        return self.pick(
            lambda: f"{self.pick('sqrt', 'cbrt', 'ln', 'log', 'log2')}(abs({self.pick('ratio', 'amount')}) + 1)",
            lambda: f"extract(epoch from {self.pick(self.time, self.interval)})::double precision",
            *("exp(fee)", "power(ratio, 2)", "(2 ^ fee)", "log(2, account + 2)", "price::text::double precision"),
        )

    def test(self) -> str:
        negation = self.pick("", "not ")
        return self.pick(
            lambda: f"{self.string()} {negation}ilike {self.pick(*map(repr, ['A%', '%Ï%', '_', '%R_F%', 'É%é']))}",
            lambda: (
                f"{self.string()} {negation}like {self.pick(*map(repr, ['a!%', '%!_%', '%a_', 'n.%!!']))} escape '!'"
            ),
            lambda: f"{self.pick('starts_with', 'ends_with', 'contains')}({self.string()}, {self.text()})",
            lambda: f"regexp_matches({self.string()}, {self.pick(*map(repr, ['^n[0-9]+$', 'a|é', '(?i)E.']))})",
            lambda: f"{self.interval()} {self.sign()} interval '{self.pick('0s', '30 days', '-5 hours')}'",
            lambda: f"{self.integer()} {self.sign()} {self.constant()}",
            lambda: f"{self.string()} {self.sign()} {self.pick(self.text, self.string)}",
            lambda: f"big::hugeint * amount * score {self.sign()} {self.constant()}",
            lambda: self.condition(0),
        )

    def label_of_functions(self) -> str:
        return self.pick(
            *(self.string, self.string, self.integer, self.integer, "kind", "flag"),
            lambda: f"{self.time()}::date",
            lambda: f"date_trunc('{self.pick('hour', 'week', 'month')}', {self.time()})",
            lambda: f"{self.interval()}::text",
            lambda: f"({self.test()})",
            "big::hugeint * score",
        )

    def statistic(self) -> str:
        only = f" filter (where {self.test()})" if self.draw.random() < 0.25 else ""
        number = self.pick("amount", "score", "ratio", "shop", "(amount / 8)")
        fraction = self.pick("0", "1", "0.5", "0.25", "0.875", "0.9921875")
        direction = self.pick("", "desc") if fraction != "0" else ""  # DuckDB passes over DESC at zero.
        ordered = self.pick(number, "price", "ts", "big", "note", "ts::date")
        return self.pick(
            f"{self.pick('stddev', 'stddev_pop', 'variance', 'var_pop')}({self.pick(number, 'price')}){only}",
            f"percentile_cont({fraction}) within group (order by {number} {direction}){only}::float8",
            f"percentile_disc({fraction}) within group (order by {ordered} {direction}){only}",
            f"median({number}){only}::float8",
            lambda: f"{self.pick('min', 'max')}({self.pick(self.string, self.time, self.float_of_functions)}){only}",
            lambda: f"{self.pick('min', 'max')}({self.interval()}){only}::text",
            lambda: f"sum({self.integer()}){only}",
            lambda: f"count(distinct {self.label_of_functions()}){only}",
            lambda: f"{self.pick('bool_and', 'bool_or')}({self.test()}){only}",
            f"{self.pick('sum', 'max', 'count')}(big::hugeint * {self.pick('amount', 'score', 'shop')}){only}",
        )

    def query_of_relations(self) -> str:
        """The same functions after a subquery, a join or a window."""
        table, label = self.table, self.label_of_functions()
        source = self.pick(
            f"(select * from {table} order by id limit 500) as v",
            f"{table} join (select distinct account as a from {table} where score > 90) as v on a = account",
            f"(select distinct shop + 1 as s from {table}) as v left join {table} on s = shop",
            f"(select *, ts - lag(ts) over (partition by account order by ts, id) as gap from {table}) as v",
        )
        where = "where gap < interval '2 days'" if "gap" in source else ""
        return f"select {label}, {self.statistic()}, count(*) from {source} {where} group by 1 order by 1"

    def query(self) -> str:
        if self.draw.random() < 0.2:
            return self.query_of_relations()
        if self.draw.random() < 0.2:
            items = self.some(lambda: self.pick(self.label_of_functions, self.time, self.float_of_functions), 3)
            return f"select {', '.join(items)} from {self.table} where {self.test()} order by ts, id limit 200"
        keys = [self.label_of_functions() for _ in range(self.draw.choice([0, 1, 1, 2]))]
        sql = f"select {', '.join([*keys, *self.some(self.statistic, 3)])} from {self.table}"
        if self.draw.random() < 0.5:
            sql += f" where {self.test()}"
        numbers = ", ".join(str(number + 1) for number in range(len(keys)))
        return f"{sql} group by {numbers} order by {numbers}" if keys else sql
