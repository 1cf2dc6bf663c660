"""The standard library computes in a service what C++ says, and the SDK's own types narrow nothing in silence."""

import json
import re
from pathlib import Path

import pytest
from harness import tallyhost
from test_right_services import stage, write_service

FEES = "const std::vector<double> fees{0.25, 0.5};"
CUTS = {
    "accumulate": ("return json(std::accumulate(fees.begin(), fees.end(), 0));", 0),
    "optional": ("optional<int64_t> fee = fees[0] + fees[1]; return json(fee);", 0),
    "literal": ("const optional<int64_t> fee = 0.75; return json(fee);", 0),
    "constant": ("static const optional<int64_t> fee = 0.75; return json(fee);", 0),
    "emplaced": ("std::map<int, uint64_t> m; m.emplace(1, fees[0]); return json(m[1]);", 0),
    "paired": ("std::vector<std::pair<int, int>> m; m.push_back({1, fees[0]}); return json(m[0].second);", 0),
    "copied": ("return json(std::vector<int64_t>(fees.begin(), fees.end()));", [0, 0]),
    "returned": ("const std::function<int64_t()> first = [&] { return fees[0]; }; return json(first());", 0),
    "float_default": ("return json(optional<int>().value_or(2.5F));", 2),
    "long_default": ("return json(optional<int>().value_or(2.5L));", 2),
    "whole_or_half": ("return json(optional<int64_t>().value_or(2.5));", 2),
    "value_or": ("const int64_t n = 1LL << 40; optional<int> o; return json(o.value_or(n));", 0),
    "short_or_int": ("return json(optional<short>().value_or(100000));", 100_000 - 2**17),
    "short_or": ("return json(optional<short>().value_or(1LL << 20));", 0),
}
BEYOND_A_LONG = {
    "long_or": "return json(optional<long>().value_or(all.n.narrow() + 3200000000));",
    "long_or_sum": "return json(optional<long>().value_or(all.n.value() + 3200000000));",
    "size_or": "return json(optional<std::size_t>().value_or(1LL << 40));",
    "unsigned_or": "return json(optional<long>().value_or(1ULL << 40));",
    "strtol": 'return json(std::strtol("3200000000", nullptr, 10));',
    "strtoul": 'return json(std::strtoul("5000000000", nullptr, 10));',
    "huge_strtoul": 'return json(std::strtoul("18446744073709551615", nullptr, 10));',
    "moved_constant_or": "const int64_t n = 5200000000; return json(optional<long>().value_or(std::move(n)));",
    "widest_or": "return json(optional<long>().value_or(__uint128_t{5200000000}));",
    "lroundl": "return json(std::lround((all.n.narrow() + 3200000000) * 1.25L));",
    "lrintl": "return json(std::lrint((all.n.narrow() + 3200000000) * 1.25L));",
    "wcstol": 'return json(std::wcstol(L"3200000000", nullptr, 10));',
    "wcstoul": 'return json(std::wcstoul(L"5000000000", nullptr, 10));',
    "size_product": "return json(fees.size() * 2500000000U);",
    "size_sum": "size_t n = 0; for (size_t i = 0; i < fees.size(); ++i) n += 2500000000U; return json(n);",
    "differences": "size_t n = all.n.narrow(); for (size_t i = 3; i-- > 0;) n += 2147483647 - i; return json(n);",
    "sum_after_a_negative": "size_t i = all.n.narrow(); --i;\nsize_t n = 4294967295; return json(n + 7);",
    "negative_product": "int sign = all.n.narrow() - 2; return json(sign * (fees.size() + 2000000000));",
    "long_sum": "unsigned long n = all.n.narrow() + 4294967295; return json(n + 2);",
    "accumulated": "std::vector<size_t> v(2, 2500000000); return json(std::accumulate(v.begin(), v.end(), 0UL));",
    "unsigned_to_size": "const uint64_t wide = all.n.narrow() + 5000000000; const size_t n = wide; return json(n);",
    "size_to_long": "size_t total = all.n.narrow() + 3000000000; long shown = total; return json(shown);",
    "unsigned_to_long": "uint32_t n = all.n.narrow() + 4294967295; long shown = n; return json(shown);",
    "exact_cast": "return json(exact_cast<long>(all.n.narrow() + 5000000000));",
}
REFUSED = {
    "cast_to_long": ("return json(static_cast<long>(all.n.narrow() + 5000000000));", "this cast can cut"),
    "c_cast_to_size": ("const uint64_t n = all.n.narrow(); return json((size_t)n);", "this cast can cut"),
    "functional_cast": ("return json(std::ptrdiff_t(all.n.value()));", "this cast can cut"),
    "cast_in_a_template": ("return json([](auto n) { return long(n); }(all.n.narrow()));", "this cast can cut"),
    "cast_of_an_enum": ("enum class Id : int64_t {}; return json(size_t(Id{all.n.narrow()}));", "this cast can cut"),
    "cast_of_an_unsigned": ("uint32_t n = all.n.narrow(); return json(static_cast<long>(n));", "this cast can cut"),
    "cast_of_a_total": ("size_t n = all.n.narrow() + 3000000000; return json(long(n));", "this cast can cut"),
    "cast_of_a_product": ("return json(static_cast<long>(fees.size() * 1500000000));", "this cast can cut"),
    "cast_in_a_loop": ("for (size_t i = 0, n = 0; i < 3; ++i) json(long(n)); return json(0);", "this cast can cut"),
    "cast_of_steps": ("for (size_t n = 0; n < 9; n += 3) json(long(n)); return json(0);", "this cast can cut"),
    "cast_of_a_span": ("return json(long(std::chrono::duration<size_t>(fees.size()).count()));", "this cast can cut"),
    "cast_of_an_id": ("enum class Id : size_t {}; return json(long(Id{fees.size()}));", "this cast can cut"),
    "long_max": ("int64_t least = LONG_MAX; return json(least);", "the upper half"),
    "long_min": ("int64_t most = LONG_MIN; return json(most);", "the upper half"),
    "long_limits": ("int64_t most = std::numeric_limits<long>::min(); return json(most);", "the upper half"),
    "size_mask": ("uint64_t n = all.n.narrow(); return json(n & ~(fees.size() - 1));", "the upper half"),
    "scanned": ('long n = 0; std::sscanf("5000000000", "%ld", &n); return json(n);', "scanf cuts"),
    "scanned_wide": ('long n = 0; std::swscanf(L"5000000000", L"%ld", &n); return json(n);', "scanf cuts"),
    "size_difference": ("const int64_t n = fees.size() - 3; return json(n);", "about 4 billion"),
    "size_and_step": ("int step = -3; return json(int64_t(fees.size() + step));", "about 4 billion"),
    "no_match": ("""const int64_t at = std::string("ab").find('c'); return json(at < 0);""", "npos would"),
    "no_last_match": ("""return json(std::string_view("ab").find_last_of("c") == -1LL);""", "npos would"),
    "npos": ("const int64_t none = std::string::npos; return json(none);", "npos would"),
    "size_shift": ("return json(fees.size() << 31);", "this shift can"),
    "long_shift": ("long n = fees.size(); n <<= 31; return json(n);", "this shift can"),
    "sign_shift": ("return json(1L << (fees.size() + 29));", "this shift can"),
    "constant_shift": ("constexpr size_t bytes = 64UL << 30; return json(bytes);", "this shift can"),
}
NARROWED = {
    "bounded_default": "return json(Max<int>().value().value_or(Int<0>(5'000'000'000)));",
    "negative_default": "return json(optional<unsigned>().value_or(Int<-1>(-1)));",
    "bounded_fraction": "optional<Int<0>> fee = fees[0]; return json(fee);",
    "bounded_sum": "optional<Int<0>> sum = all.n.value() + (Int128{1} << 64); return json(sum);",
}
PAIR = "std::vector<double> v{0.25, 0.75}; v[0] += all.n.value();"
# As integers the two are equal, and the library leaves an equal pair in its order.
LARGEST = {
    "control": ("std::sort(v.begin(), v.end(), std::greater<double>()); return json(v[0]);", 0.75),
    "sort": ("std::sort(v.begin(), v.end(), std::greater<int64_t>()); return json(v[0]);", 0.25),
    "lambda": ("std::sort(v.begin(), v.end(), [](int64_t a, int64_t b) { return a > b; }); return json(v[0]);", 0.25),
    "stable": ("std::stable_sort(v.begin(), v.end(), std::greater<int64_t>()); return json(v[0]);", 0.25),
    "largest": ("return json(*std::max_element(v.begin(), v.end(), std::less<int64_t>()));", 0.25),
}
WIDE = "const Int128 n = all.n.value() - (Int128{1} << 100), by = args.least.value_or(7);"
LINKED = {
    "quotient": (WIDE + "return json(n / by);", -(2**100 // 7)),
    "remainder": (WIDE + "return json(n % by);", -(2**100 % 7)),
    "unsigned_remainder": (WIDE + "return json(__uint128_t(-n) % __uint128_t(by));", 2**100 % 7),
    "to_string": ("return json(std::to_string(fees[0]) + ' ' + std::to_string(fees[1] + 1.0L));", "0.250000 1.500000"),
    "snprintf": ('char text[9]; std::snprintf(text, sizeof text, "%.3f", fees[0]); return json(text);', "0.250"),
    "stod": ('return json(std::stod("2.5") + std::stold("0.25"));', 2.75),
}
KEPT = {
    "sum": ("return json(std::accumulate(fees.begin(), fees.end(), 0.0));", 0.75),
    "rounded": ("optional<int64_t> fee = std::round(fees[0] + fees[1]); return json(fee);", 1),
    "whole": ("return json(std::pair<int64_t, int64_t>{-1e6, 2}.first);", -1_000_000),
    "cast": ("optional<int64_t> fee = static_cast<int64_t>(fees[0] + 2); return json(fee);", 2),
    "cast_in_a_lambda": (
        "return json(std::accumulate(fees.begin(), fees.end(), 0, [](int n, double x) { return n + int(x + 1); }));",
        2,
    ),
    "duration": (
        "return json(duration_cast<std::chrono::seconds>(std::chrono::duration<double>(fees[0] + 2)).count());",
        2,
    ),
    "hashed": ("std::unordered_map<int, int> m; for (int i = 0; i < 99; ++i) m[i]; return json(m.size());", 99),
    "own_hash": ("return json(std::hash<Fee>()({fees[0] + 2}));", 2),
    "drawn": (
        """std::knuth_b bits; int64_t n = 0;
        for (int i = 0; i < 99; ++i) {
          n += std::poisson_distribution<>(30.5)(bits) + std::binomial_distribution<>(99, 0.3)(bits);
          n += std::geometric_distribution<>(0.01)(bits);
        }
        return json(n > 0);""",
        True,
    ),
    "fitting_default": ("return json(optional<int>().value_or(Int<INT_MIN>(INT_MIN)));", -(2**31)),
    "fitting_long": ('return json(optional<long>().value_or(0LL + std::strtol("-2147483648", 0, 10)));', -(2**31)),
    "fitting_unsigned": ('return json(std::strtoul("ffffffff", nullptr, 16));', 2**32 - 1),
    "fitting_wide_text": ('return json(std::pair(std::stol(L"-7"), std::stoul(L"4294967295")));', [-7, 2**32 - 1]),
    "fitting_halves": ("return json(std::pair(std::lround(fees[1] - 3.0L), std::lrint(fees[1] - 3.0L)));", [-3, -2]),
    "fitting_cast": ("return json(fees[exact_cast<size_t>(all.n.narrow()) + exact_cast<size_t>(Int<0>(1))]);", 0.5),
    "cast_of_sizes": (
        """long n = static_cast<long>(fees.size() - 3) + long(std::size(fees)) + (long)sizeof(int);
        for (size_t i = 0; i < fees.size(); ++i) n += static_cast<std::ptrdiff_t>(i);
        return json(n);""",
        6,
    ),
    "after_no_match": ("""std::string s = "ab"; return json(s.substr(s.rfind('/') + 1));""", "ab"),
    "step_back": ("size_t i = fees.size(); int step = -2; return json(fees[i + step]);", 0.25),
    "ring": ("size_t i = all.n.narrow(); return json(fees[(i - 1 + fees.size()) % fees.size()]);", 0.5),
    "ring_of_ints": ("int i = all.n.narrow(); return json(fees[(i - 1 + fees.size()) % fees.size()]);", 0.5),
    "ring_with_a_step": ("size_t i = all.n.narrow(); int step = -2; return json((i + step + 5) % 5);", 3),
    "row_above": ("int up = all.n.narrow() - 1; return json(5 + up * fees.size());", 3),
    "signed_change": (
        "uint64_t before = all.n.narrow() + 5; int change = fees.size() - before; return json(change);",
        -3,
    ),
    "npos_as_long": ("""long at = std::string("ab").find('c'); return json(at);""", -1),
    "size_change": ("size_t change = fees.size() - 100002;\nlong shown = change; return json(shown);", -100000),
    "balance": ("long left = 0; for (uint32_t n = 0; n < 3; ++n) left -= n + 40000; return json(left);", -120003),
    "negated_size": ("size_t n = all.n.narrow() + 100000; long back = -n; return json(back);", -100000),
    "within_long": ("int64_t n = all.n.narrow(); return json(n <= LONG_MAX && n >= LONG_MIN);", True),
    "power_of_two": ("return json((size_t{1} << fees.size()) + (1UL << 31) + (1L << 20));", 4 + 2**31 + 2**20),
    "shifted_hash": ("return json(std::unordered_set<Fees, FeesHash>{{1, 2}, {2, 1}, {1, 2}}.size());", 2),
    "tested_match": (
        """const size_t at = std::string("ab").find('b'); int64_t n = at == std::string::npos ? 0 : at;
        return json(n + std::string("a/b").rfind('/') * 1U + (std::string("ab").rfind('/') + 1));""",
        2,
    ),
    "count_down": ("double sum = 0; for (size_t i = fees.size(); i-- > 0;) sum += fees[i]; return json(sum);", 0.75),
    "low_bits": (
        "uint64_t h = -1 - all.n.narrow(); uint8_t low = h; return json(size_t(uint32_t(h)) - low);",
        2**32 - 256,
    ),
    "hash_of_32_bits": (
        "uint32_t h = 2166136261; for (char c : std::to_string(fees.size())) h = (h ^ c) * 16777619; return json(h);",
        (2166136261 ^ ord("2")) * 16777619 % 2**32,
    ),
    "hash_of_64_bits": ("uint64_t h = -fees.size(); return json(h * h * h + ~0ULL);", ((2**32 - 2) ** 3 - 1) % 2**64),
    "containers": (
        """std::unordered_map<std::string, int> names; std::unordered_set<int64_t> ids;
        std::unordered_set<double> reals; std::mt19937_64 draw;
        std::deque<uint64_t> queue; std::vector<bool> bits; std::bitset<200> set; std::string text;
        for (int i = 0; i < 3000; ++i) {
          ++names[std::string(i % 100, 'x')], ids.insert(draw()), reals.insert(i / 7.0), set.set(i % 200);
          queue.push_front(draw()), bits.insert(bits.begin(), i % 2), text.replace(0, i % 3, "ab");
        }
        std::shuffle(queue.begin(), queue.end(), std::minstd_rand()), std::stable_sort(queue.rbegin(), queue.rend());
        const auto ones = std::count(bits.begin(), bits.end(), true);
        const size_t hash = std::hash<std::string>()(text);
        return json(std::tuple(names.size(), ids.size(), reals.size(), (set << 70).count(), ones, hash % 1));""",
        [100, 3000, 3000, 130, 1500, 0],
    ),
    "unused_default": ("return json(optional<int>(3).value_or(Int<0>(5'000'000'000)));", 3),
}
PRELUDE = """#include <bitset>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cwchar>
#include <deque>
#include <functional>
#include <numeric>
#include <random>
#include <unordered_map>
#include <unordered_set>
struct Fee { double value; };
template <> struct std::hash<Fee> { size_t operator()(Fee fee) const { return static_cast<size_t>(fee.value); } };
using Fees = std::pair<int, int>;
struct FeesHash {
  size_t operator()(Fees both) const { return std::hash<int>()(both.first) ^ (std::hash<int>()(both.second) << 1); }
};
"""


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Path:
    bodies = NARROWED | BEYOND_A_LONG | {name: body for name, (body, _) in (CUTS | KEPT | LINKED).items()}
    bodies |= {name: PAIR + body for name, (body, _) in LARGEST.items()}
    routes = {name: stage(FEES + body) for name, body in bodies.items()}
    folder = write_service(tmp_path_factory.mktemp("fees"), routes)
    (source,) = folder.glob("*.cc")
    source.write_text(PRELUDE + source.read_text())
    return folder


def answer(service: Path, name: str) -> object:
    return json.loads(tallyhost("test", service, name, "{}").stdout)


@pytest.mark.parametrize("name", CUTS)
def test_a_number_that_the_library_cuts_is_cut_as_in_any_cpp(service: Path, name: str) -> None:
    assert answer(service, name) == CUTS[name][1]


@pytest.mark.parametrize("name", LARGEST)
def test_the_largest_fee_is_the_one_that_its_comparator_chooses(service: Path, name: str) -> None:
    assert answer(service, name) == LARGEST[name][1]


@pytest.mark.parametrize("name", LINKED)
def test_remainders_of_128_bits_and_doubles_as_text_link(service: Path, name: str) -> None:
    assert answer(service, name) == LINKED[name][1]


@pytest.mark.parametrize("name", NARROWED)
def test_a_type_of_the_sdk_is_not_cut_within_the_library(service: Path, name: str) -> None:
    done = tallyhost("test", service, name, "{}", check=False)
    assert done.returncode != 0, done.stdout
    assert "does not fit" in done.stderr


@pytest.mark.parametrize("name", BEYOND_A_LONG)
def test_the_library_does_not_cut_a_number_to_a_long(service: Path, name: str) -> None:
    done = tallyhost("test", service, name, "{}", check=False)
    assert done.returncode != 0, done.stdout
    assert "a long has 32 bits here" in done.stderr


def test_a_number_that_fits_64_bits_is_kept_or_refused(tmp_path: Path) -> None:
    folder = write_service(tmp_path, {name: stage(FEES + body) for name, (body, _) in REFUSED.items()})
    source = folder / "service.cc"
    source.write_text(PRELUDE + source.read_text())
    lines = source.read_text().splitlines()
    for command in ("build", "build", "test"):  # No cache remembers it as built.
        done = tallyhost(command, folder, check=False)
        errors = re.findall(r"service\.cc:(\d+):\d+: error: (.*)", done.stderr)
        assert done.returncode == 1 and len(errors) == len(REFUSED), done.stderr
        for body, cause in REFUSED.values():
            assert any(body in lines[int(line) - 1] and cause in error for line, error in errors), body


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('#include "cut.h"\nlong use() { return cut(5); }', "cut.h:1:39: error: a long or size_t has 32 bits"),
        ('#include <cstdio>\nvoid print(char* to, long long n) { snprintf(to, 9, "%ld", n); }', "-Wformat"),
    ],
)
def test_a_cut_in_a_file_without_the_sdk_does_not_compile(tmp_path: Path, text: str, cause: str) -> None:
    (tmp_path / "cut.h").write_text("inline long cut(long long n) { return static_cast<long>(n); }\n")
    (tmp_path / "other.cc").write_text(text)
    done = tallyhost("build", tmp_path, check=False)
    assert done.returncode == 1 and cause in done.stderr


@pytest.mark.parametrize("name", KEPT)
def test_a_number_that_is_kept_or_cut_on_purpose_is_answered(service: Path, name: str) -> None:
    assert answer(service, name) == KEPT[name][1]


@pytest.mark.xfail(reason="a size_t cannot tell a negative number from a large one", raises=AssertionError, strict=True)
def test_a_negative_long_may_gain_a_size(tmp_path: Path) -> None:
    body = "long left = all.n.narrow() - 120000; left += fees.size(); return json(left);"
    done = tallyhost("test", write_service(tmp_path, {"one": stage(FEES + body)}), "one", "{}", check=False)
    assert done.returncode == 0 and json.loads(done.stdout) == -119998


@pytest.mark.xfail(reason="a size_t cannot tell a negative number from a large one", raises=AssertionError, strict=True)
def test_a_total_that_outgrows_a_long_is_stopped_after_a_size_went_below_zero(tmp_path: Path) -> None:
    body = "size_t total = all.n.narrow() + 3000000000, back = fees.size() - 3; long shown = total;"
    folder = write_service(tmp_path, {"one": stage(FEES + body + "return json(std::pair(shown, back + 1));")})
    assert tallyhost("test", folder, "one", "{}", check=False).returncode != 0


@pytest.mark.parametrize("narrower", ["int64_t", "float"])
def test_a_cut_in_a_loop_of_the_service_does_not_compile(tmp_path: Path, narrower: str) -> None:
    loop = stage(f"{FEES} {narrower} total = 0; for (double fee : fees) total += fee; return json(total);")
    done = tallyhost("build", write_service(tmp_path, {"loop": loop}), check=False)
    assert done.returncode != 0 and "float-conversion" in done.stderr


def test_a_file_without_the_sdk_converts_alike(tmp_path: Path) -> None:
    folder = write_service(tmp_path, {"cut": stage("optional<int> cut(double); return json(cut(0.5));")})
    (folder / "cut.cc").write_text("#include <optional>\nstd::optional<int> cut(double x) { return x; }\n")
    assert answer(folder, "cut") == 0
