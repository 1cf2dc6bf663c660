#pragma once

#include <array>
#include <cstdint>
#include <string_view>

// PostgreSQL's types, as far as an answer or a parameter can have them.
namespace th::query {

using Oid = std::uint32_t;

namespace oid {
inline constexpr Oid kBool = 16;
inline constexpr Oid kInt8 = 20;
inline constexpr Oid kInt2 = 21;
inline constexpr Oid kInt2Vector = 22;
inline constexpr Oid kInt4 = 23;
inline constexpr Oid kRegProc = 24;
inline constexpr Oid kText = 25;
inline constexpr Oid kOid = 26;
inline constexpr Oid kJson = 114;
inline constexpr Oid kFloat4 = 700;
inline constexpr Oid kFloat8 = 701;
inline constexpr Oid kUnknown = 705;
inline constexpr Oid kDate = 1082;
inline constexpr Oid kTime = 1083;
inline constexpr Oid kTimestamp = 1114;
inline constexpr Oid kTimestampTz = 1184;
inline constexpr Oid kInterval = 1186;
inline constexpr Oid kNumeric = 1700;
}  // namespace oid

// A row of pg_type.
struct PgType {
  Oid oid = 0;
  std::string_view name;
  std::int16_t size_bytes = -1;  // Negative if it varies.
  char category = 'U';
  Oid array = 0;              // The type of its arrays.
  std::string_view sql_name;  // As format_type() gives it, if that differs.
};

inline constexpr std::array kPgTypes{
    PgType{oid::kBool, "bool", 1, 'B', 1000, "boolean"},
    PgType{17, "bytea", -1, 'U', 1001},
    PgType{18, "char", 1, 'Z', 1002, "\"char\""},
    PgType{19, "name", 64, 'S', 1003},
    PgType{oid::kInt8, "int8", 8, 'N', 1016, "bigint"},
    PgType{oid::kInt2, "int2", 2, 'N', 1005, "smallint"},
    PgType{oid::kInt2Vector, "int2vector", -1, 'A', 1006},
    PgType{oid::kInt4, "int4", 4, 'N', 1007, "integer"},
    PgType{oid::kRegProc, "regproc", 4, 'N', 1008},
    PgType{oid::kText, "text", -1, 'S', 1009},
    PgType{oid::kOid, "oid", 4, 'N', 1028},
    PgType{oid::kJson, "json", -1, 'U', 199},
    PgType{oid::kFloat4, "float4", 4, 'N', 1021, "real"},
    PgType{oid::kFloat8, "float8", 8, 'N', 1022, "double precision"},
    PgType{oid::kUnknown, "unknown", -2, 'X'},
    PgType{1042, "bpchar", -1, 'S', 1014, "character"},
    PgType{1043, "varchar", -1, 'S', 1015, "character varying"},
    PgType{oid::kDate, "date", 4, 'D', 1182},
    PgType{oid::kTime, "time", 8, 'D', 1183, "time without time zone"},
    PgType{oid::kTimestamp, "timestamp", 8, 'D', 1115, "timestamp without time zone"},
    PgType{oid::kTimestampTz, "timestamptz", 8, 'D', 1185, "timestamp with time zone"},
    PgType{oid::kInterval, "interval", 16, 'T', 1187},
    PgType{oid::kNumeric, "numeric", -1, 'N', 1231},
    PgType{2205, "regclass", 4, 'N', 2210},
    PgType{2206, "regtype", 4, 'N', 2211},
    PgType{2950, "uuid", 16, 'U', 2951},
};

// Null for an array, and for a type that is not known here.
constexpr const PgType* find_pg_type(Oid oid) {
  for (const PgType& type : kPgTypes) {
    if (type.oid == oid) return &type;
  }
  return nullptr;
}

// That of its elements, or null if it is no array.
constexpr const PgType* find_element_type(Oid array) {
  for (const PgType& type : kPgTypes) {
    if (type.array == array && array != 0) return &type;
  }
  return nullptr;
}

// As pg_attribute has it for numeric(precision, scale).
constexpr std::int32_t numeric_modifier(int precision, int scale) { return (precision << 16 | scale) + 4; }

}  // namespace th::query
