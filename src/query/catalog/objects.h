#pragma once

#include <mutex>

#include "catalog/catalog.h"
#include "query/postgres/session.h"
#include "query/postgres/types.h"

namespace th::query {

inline constexpr Oid kOwnerOid = 10;  // The role that owns everything.
inline constexpr Oid kUserOid = 11;   // That of the session.
inline constexpr std::string_view kOwnerName = "tallyhost";
inline constexpr Oid kFirstTableOid = 16384;

struct Namespace {
  Oid oid = 0;
  std::string_view name;
};
inline constexpr Namespace kPgCatalog{11, "pg_catalog"};
inline constexpr Namespace kPublic{2200, "public"};
inline constexpr Namespace kInformationSchema{13000, "information_schema"};
inline constexpr std::array kNamespaces{kPgCatalog, kPublic, kInformationSchema};

// A table or an index, as PostgreSQL's clients see it.
struct Object {
  struct Attribute {
    std::string name;
    Oid type = 0;
    std::uint8_t precision = 0;  // Of a decimal.
    std::uint8_t scale = 0;
    bool not_null = false;
    std::size_t place = 0;  // In its table, from 1.
  };

  Oid oid = 0;
  Namespace schema;
  std::string name;
  char kind = 'r';  // Or `v` for a view, or `i` for an index.
  std::vector<Attribute> columns;
  // Only of an index. That of the primary key has a constraint of the same name.
  Oid table = 0;
  std::string table_name;
  Oid constraint = 0;

  // Quoted, with commas between them.
  std::string column_names() const;
  // As CREATE INDEX. A pretty one leaves out the schema.
  std::string definition(bool is_pretty) const;
};

// That of the type or of its arrays, where `verb` is in, out, recv or send.
std::string function_of(const PgType& type, bool of_array, std::string_view verb);
// The numbers of all those, by name. There are no other functions.
const std::map<std::string, Oid>& functions_of_types();

// `readable` is as spell_readable() gives it.
bool may_read(std::string_view readable, std::string_view table);

// All that one principal may see. Safe from any thread.
class Objects {
 public:
  // The catalog outlives it.
  Objects(const Catalog& catalog, std::string readable, std::optional<Session> session);

  // Over HTTP it has only defaults, and no user.
  const Session& session() const { return session_; }
  // The catalog's own, and each readable table before its indexes. A table's numbers come from its name.
  std::span<const Object> all() const;

 private:
  const Catalog& catalog_;
  const std::string readable_;
  const Session session_;
  mutable std::once_flag listing_;
  mutable std::vector<Object> all_;
};

}  // namespace th::query
