"""The limits that a seed sets. One that the build under test does not have is left out."""

from __future__ import annotations

from random import Random

# Name: the chance that it is set, and the values to choose from.
LIMITS: dict[str, tuple[float, list[object]]] = {
    # So that a busy machine is not refused, and a seed does not wait long.
    "default_budget.cpu_ms": (1, [10_000]),
    "expire_rows_interval": (1, ["300ms"]),
    "steady_after": (1, ["200ms", "1s"]),
    "sweep_interval": (1, ["250ms"]),
    # Blocks, compactions and snapshots from few rows.
    "memory_table_rows": (0.6, [8, 32, 256]),
    "block_rows": (0.5, [64, 500, 4096]),
    "row_cache_bytes": (0.2, ["64KiB", "1MiB"]),
    "new_rows_bytes": (0.2, ["256KiB"]),
    "log_keep_bytes": (0.2, ["1MiB"]),
    "scrub_interval": (0.3, ["2s"]),
    "follower_apply_interval": (0.3, ["1ms", "3s"]),
    # Leaders that follow the load, and relays.
    "balance_from_rows": (0.3, [1]),
    "balance_above_percent": (0.2, [0]),
    "load_window": (0.3, ["500ms"]),
    "relay_from_hosts": (0.4, [2, 3]),
    "scan_slice": (0.3, ["1us"]),
    # Top-K rounds and the shuffle.
    "default_budget.call_bytes": (0.4, ["16KiB", "64KiB", "256KiB"]),
    "forecast_bytes": (0.2, [0, "2KiB"]),
    # The reuse of partials.
    "compare_reuse_one_in": (0.7, [1, 4]),
    "partial_cache_bytes": (0.2, [0, "32KiB", "1MiB"]),
    "recent_rows_from_partitions": (0.4, [1, 2]),
}
# A block's strings enter a lexicon if over 256 differ, it has over 16,384 rows, and a long scan reads it.
WORDY_LIMITS: dict[str, tuple[float, list[object]]] = {
    "memory_table_rows": (1, [17_000]),
    "block_rows": (1, [17_000]),
    "row_cache_bytes": (0.3, ["32MiB"]),
}
# Only sealed blocks have stored sums, so most seeds have small ones.
SUMS_CHANCE = 0.75
SUMS_LIMITS: dict[str, tuple[float, list[object]]] = {
    "memory_table_rows": (1, [8, 32, 256]),
    "block_rows": (1, [64, 500, 4096]),
}


def draw_limits(seed: str, wordy: bool) -> dict[str, object]:
    """Each limit has its own generator, so a change to the table leaves the other limits of a seed as they were."""
    drawn = {}
    sums = SUMS_LIMITS if Random(f"{seed} sums").random() < SUMS_CHANCE else {}
    for name, (chance, values) in (LIMITS | sums | (WORDY_LIMITS if wordy else {})).items():
        random = Random(f"{seed} {name}")
        if random.random() < chance:
            drawn[name] = random.choice(values)
    return drawn
