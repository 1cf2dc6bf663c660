"""Prints a made-up month of card activity as CSV for the table in activity.json. Every run prints the same rows."""

import csv
import random
import sys
from datetime import UTC, datetime, timedelta

ROWS = 200_000
START = datetime(2026, 3, 1, tzinfo=UTC)
MONTH = timedelta(days=31)
KINDS = {"purchase": 78, "refund": 8, "transfer": 8, "withdrawal": 5, "chargeback": 1}
COUNTRIES = {"US": 40, "GB": 20, "DE": 15, "FR": 10, "BR": 10, "JP": 5}


def main() -> None:
    dice = random.Random(1)
    out = csv.writer(sys.stdout, lineterminator="\n")
    out.writerow(["txn_id", "account_id", "ts", "merchant_id", "amount", "kind", "country", "risk_score"])
    for txn_id in range(ROWS):
        account_id = 1000 + int(20_000 * dice.random() ** 2)
        merchant_id = 1 + int(2_000 * dice.random() ** 3)
        ts = (START + MONTH * txn_id / ROWS).isoformat()
        [kind] = dice.choices(list(KINDS), list(KINDS.values()))
        [country] = dice.choices(list(COUNTRIES), list(COUNTRIES.values()))
        amount = round(dice.lognormvariate(8, 1.2)) * (-1 if kind == "refund" else 1)
        out.writerow([txn_id, account_id, ts, merchant_id, amount, kind, country, dice.randrange(1000)])


if __name__ == "__main__":
    main()
