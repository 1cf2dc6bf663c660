#include "query/catalog/catalog_rows.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "base/ensure.h"
#include "query/sql/identifiers.h"

namespace th::query {
namespace {

constexpr Oid kHeap = 2;
constexpr Oid kBtree = 403;
constexpr Oid kDefaultCollation = 100;

// Makes a table from rows that name only what is not usual. All name the same fields.
class Rows {
 public:
  struct Cell {
    std::string_view field;
    std::variant<std::monostate, Int128, std::string> value;

    Cell(std::string_view field, std::string_view text) : field(field), value(std::string(text)) {}
    template <std::integral Number>
    Cell(std::string_view field, Number number) : field(field), value(Int128{number}) {}
    Cell(std::string_view field, std::optional<int> number) : field(field) {
      if (number) value = Int128{*number};
    }
  };

  Rows(const Layout& layout, const Objects* objects, Work& work) : layout_(layout), objects_(objects), work_(work) {}

  std::span<const Object> objects() const { return objects_->all(); }
  const Session& session() const { return objects_->session(); }

  // The first pass of `fill` only counts the rows.
  Result<MemoryTable> make(void (*fill)(Rows&)) && {
    fill(*this);
    for (const Layout::Field* const field : named_) {
      if (field != nullptr) columns_.emplace(field, TH_TRY(ColumnBuilder::make(field->usual.type, count_, work_)));
    }
    is_counting_ = false;
    fill(*this);
    TH_TRY(outcome_);
    MemoryTable table{.rows = {count_}};
    for (const Layout::Field& field : layout_.fields) {
      table.names.push_back(field.name);
      const auto own = columns_.find(&field);
      own != columns_.end() ? table.rows.add(std::move(own->second).finish())
                            : table.rows.columns.push_back(TH_TRY(column_of(field.usual)));
    }
    return table;
  }

  // After an error it adds no more.
  void add(std::initializer_list<Cell> cells) {
    if (!is_counting_) {
      if (outcome_) outcome_ = append(cells);
    } else if (count_++ == 0) {
      for (const Cell& cell : cells) {
        const auto field = std::ranges::find(layout_.fields, cell.field, &Layout::Field::name);
        named_.push_back(field != layout_.fields.end() ? &*field : nullptr);
      }
    }
  }

 private:
  Result<> append(std::span<const Cell> cells) {
    for (std::size_t at = 0; at < cells.size(); ++at) {
      if (named_[at] == nullptr) continue;
      const auto* const number = std::get_if<Int128>(&cells[at].value);
      const auto* const text = std::get_if<std::string>(&cells[at].value);
      TH_ENSURE((named_[at]->usual.type.kind == Kind::text ? number == nullptr : text == nullptr),
                "a cell has its field's type");
      ColumnBuilder& column = columns_.at(named_[at]);
      text != nullptr ? TH_TRY(column.append_text(*text))
                      : column.append(number != nullptr ? *number : 0, number != nullptr ? 0 : kNull);
    }
    return {};
  }

  // Fields that have the same usual value share it.
  Result<std::shared_ptr<const Values>> column_of(const Constant& usual) {
    std::shared_ptr<const Values>& known = usual_[{usual.type.kind, usual.type.scale, usual.value, usual.text}];
    if (known) return known;
    Values column = TH_TRY(work_.new_column(usual.type, count_));
    column.cells.resize(count_, usual.value.value_or(0));
    column.flags.resize(count_, usual.value ? 0 : kNull);
    if (usual.type.kind == Kind::text) {
      TextList texts;
      texts.append(usual.text);
      column.texts = std::make_shared<const TextList>(std::move(texts));
    }
    return known = std::make_shared<const Values>(std::move(column));
  }

  const Layout& layout_;
  const Objects* const objects_;
  Work& work_;
  bool is_counting_ = true;
  Row count_ = 0;
  std::vector<const Layout::Field*> named_;  // By the place of a cell. Null if the table lacks it.
  std::map<const Layout::Field*, ColumnBuilder> columns_;
  std::map<std::tuple<Kind, std::uint8_t, std::optional<Int128>, std::string>, std::shared_ptr<const Values>> usual_;
  Result<> outcome_;
};

bool is_stored(const Object& object) { return object.oid >= kFirstTableOid && object.kind == 'r'; }

// What pg_type says of a type, or of the arrays of one.
struct TypeFacts {
  std::string name;
  std::int16_t size_bytes = -1;
  Oid collation = 0;
  std::string_view sql_name = "ARRAY";
};

TypeFacts facts_of(Oid type) {
  const PgType* const element = find_element_type(type);
  const PgType& own = element != nullptr ? *element : *find_pg_type(type);
  const Oid collation = own.category == 'S' ? kDefaultCollation : 0;
  if (element != nullptr) return {.name = fmt::format("_{}", own.name), .collation = collation};
  return {std::string(own.name), own.size_bytes, collation, own.sql_name.empty() ? own.name : own.sql_name};
}

void types(Rows& rows) {
  for (const PgType& type : kPgTypes) {
    for (const Oid oid : {type.oid, type.array}) {
      if (oid == 0) continue;
      const TypeFacts facts = facts_of(oid);
      const bool is_array = oid == type.array;
      const auto function = [&](const char* verb) { return function_of(type, is_array, verb); };
      rows.add({{"oid", oid},
                {"typname", facts.name},
                {"typlen", facts.size_bytes},
                {"typbyval", facts.size_bytes > 0 && facts.size_bytes <= 8},
                {"typcategory", std::string(1, is_array ? 'A' : type.category)},
                {"typelem", is_array ? type.oid : 0},
                {"typarray", is_array ? 0 : type.array},
                {"typcollation", facts.collation},
                {"typinput", function("in")},
                {"typoutput", function("out")},
                {"typreceive", function("recv")},
                {"typsend", function("send")}});
    }
  }
}

void functions(Rows& rows) {
  for (const auto& [name, oid] : functions_of_types()) rows.add({{"oid", oid}, {"proname", name}});
}

void classes(Rows& rows) {
  for (const Object& object : rows.objects()) {
    rows.add({{"oid", object.oid},
              {"relname", object.name},
              {"relnamespace", object.schema.oid},
              {"relam", object.kind == 'r'   ? kHeap
                        : object.kind == 'i' ? kBtree
                                             : 0},
              {"relhasindex", is_stored(object)},
              {"relkind", std::string(1, object.kind)},
              {"relnatts", object.columns.size()}});
  }
}

void attributes(Rows& rows) {
  for (const Object& object : rows.objects()) {
    for (int number = 0; const Object::Attribute& column : object.columns) {
      const TypeFacts facts = facts_of(column.type);
      const bool is_decimal = column.type == oid::kNumeric;
      rows.add({{"attrelid", object.oid},
                {"attname", column.name},
                {"atttypid", column.type},
                {"attlen", facts.size_bytes},
                {"attnum", ++number},
                {"atttypmod", is_decimal ? numeric_modifier(column.precision, column.scale) : -1},
                {"attbyval", facts.size_bytes > 0},
                {"attstorage", is_decimal             ? "m"
                               : facts.size_bytes < 0 ? "x"
                                                      : "p"},
                {"attnotnull", column.not_null && object.kind != 'i'},
                {"attcollation", facts.collation}});
    }
  }
}

// A number for each column, with the separator between them.
template <class Number>
std::string listed(const Object& index, std::string_view separator, Number number_of) {
  std::vector<std::size_t> numbers;
  for (const Object::Attribute& column : index.columns) numbers.push_back(std::invoke(number_of, column));
  return fmt::to_string(fmt::join(numbers, separator));
}

void indexes(Rows& rows) {
  for (const Object& index : rows.objects()) {
    if (index.kind != 'i') continue;
    const std::string zeros = listed(index, " ", [](const auto& /*column*/) { return 0; });
    rows.add({{"indexrelid", index.oid},
              {"indrelid", index.table},
              {"indnatts", index.columns.size()},
              {"indnkeyatts", index.columns.size()},
              {"indisunique", index.constraint != 0},
              {"indisprimary", index.constraint != 0},
              {"indkey", listed(index, " ", &Object::Attribute::place)},
              {"indcollation", listed(index, " ", [](const auto& column) { return facts_of(column.type).collation; })},
              {"indclass", zeros},
              {"indoption", zeros}});
  }
}

void constraints(Rows& rows) {
  for (const Object& index : rows.objects()) {
    if (index.constraint == 0) continue;
    rows.add({{"oid", index.constraint},
              {"conname", index.name},
              {"conrelid", index.table},
              {"conindid", index.oid},
              {"conkey", "{" + listed(index, ",", &Object::Attribute::place) + "}"}});
  }
}

void roles(Rows& rows) {
  const std::string& user = rows.session().user;
  const auto add = [&](Oid oid, std::string_view name) {
    rows.add({{"oid", oid}, {"rolname", name}, {"rolcanlogin", name == user}, {"usesysid", oid}, {"usename", name}});
  };
  add(kOwnerOid, kOwnerName);
  if (!user.empty() && user != kOwnerName) add(kUserOid, user);
}

void settings(Rows& rows) {
  for (const auto& [name, usual] : default_settings()) {
    const bool is_set = rows.session().settings.contains(absl::AsciiStrToLower(name));
    rows.add({{"name", name},
              {"setting", rows.session().setting(name).value_or("")},
              {"source", is_set ? "session" : "default"},
              {"boot_val", usual},
              {"reset_val", usual}});
  }
}

// The views of tables, each of which has some of these fields.
void tables(Rows& rows, bool (*is_listed)(const Object&)) {
  for (const Object& table : rows.objects()) {
    if (!is_listed(table)) continue;
    rows.add({{"table_catalog", rows.session().database},
              {"table_schema", table.schema.name},
              {"table_name", table.name},
              {"table_type", table.kind == 'v' ? "VIEW" : "BASE TABLE"},
              {"schemaname", table.schema.name},
              {"tablename", table.name},
              {"tableowner", kOwnerName},
              {"viewname", table.name},
              {"viewowner", kOwnerName},
              {"hasindexes", is_stored(table)},
              {"relid", table.oid},
              {"relname", table.name},
              {"grantor", kOwnerName},
              {"grantee", rows.session().user}});
  }
}

void columns(Rows& rows) {
  const std::map<Oid, int> bits{{oid::kInt4, 32}, {oid::kInt8, 64}, {oid::kFloat8, 53}};
  for (const Object& table : rows.objects()) {
    for (const Object::Attribute& column :
         table.kind != 'i' ? std::span(table.columns) : std::span<const Object::Attribute>()) {
      const TypeFacts facts = facts_of(column.type);
      const bool is_decimal = column.type == oid::kNumeric;
      const bool is_number = is_decimal || bits.contains(column.type);
      const auto only_if = [](bool holds, int number) { return holds ? std::optional(number) : std::nullopt; };
      rows.add({{"table_catalog", rows.session().database},
                {"table_schema", table.schema.name},
                {"table_name", table.name},
                {"column_name", column.name},
                {"ordinal_position", column.place},
                {"is_nullable", column.not_null ? "NO" : "YES"},
                {"data_type", facts.sql_name},
                {"udt_catalog", rows.session().database},
                {"udt_name", facts.name},
                {"numeric_precision",
                 only_if(is_number, bits.contains(column.type) ? bits.at(column.type) : column.precision)},
                {"numeric_precision_radix", only_if(is_number, is_decimal ? 10 : 2)},
                {"numeric_scale", only_if(is_number && column.type != oid::kFloat8, column.scale)},
                {"datetime_precision", only_if(column.type == oid::kTimestampTz, 6)},
                {"dtd_identifier", std::to_string(column.place)}});
    }
  }
}

// A row for each primary key, or for each of its columns.
void keys(Rows& rows, bool by_column) {
  for (const Object& index : rows.objects()) {
    for (std::size_t at = 0; index.constraint != 0 && at < (by_column ? index.columns.size() : 1); ++at) {
      rows.add({{"constraint_catalog", rows.session().database},
                {"constraint_name", index.name},
                {"constraint_type", "PRIMARY KEY"},
                {"table_catalog", rows.session().database},
                {"table_name", index.table_name},
                {"column_name", index.columns[at].name},
                {"ordinal_position", at + 1}});
    }
  }
}

void index_definitions(Rows& rows) {
  for (const Object& index : rows.objects()) {
    if (index.kind == 'i')
      rows.add({{"tablename", index.table_name},
                {"indexname", index.name},
                {"indexdef", index.definition(/*is_pretty=*/false)}});
  }
}

void namespaces(Rows& rows) {
  for (const auto [oid, name] : kNamespaces) {
    rows.add({{"oid", oid},
              {"nspname", name},
              {"catalog_name", rows.session().database},
              {"schema_name", name},
              {"schema_owner", kOwnerName}});
  }
}

void access_methods(Rows& rows) {
  rows.add({{"oid", kHeap}, {"amname", "heap"}, {"amtype", "t"}});
  rows.add({{"oid", kBtree}, {"amname", "btree"}, {"amtype", "i"}});
}

void keywords(Rows& rows) {
  for (const std::string& word : reserved_words()) rows.add({{"word", word}, {"catcode", "R"}});
}

const std::map<std::string_view, void (*)(Rows&)>& fillers() {
  static constexpr auto kIsView = [](const Object& object) { return object.kind == 'v'; };
  static const auto* const kFillers = new std::map<std::string_view, void (*)(Rows&)>{
      {"pg_am", access_methods},
      {"pg_attribute", attributes},
      {"pg_class", classes},
      {"pg_collation",
       [](Rows& rows) { rows.add({{"oid", kDefaultCollation}, {"collname", "default"}, {"collprovider", "d"}}); }},
      {"pg_constraint", constraints},
      {"pg_database", [](Rows& rows) { rows.add({{"datname", rows.session().database}}); }},
      {"pg_get_keywords", keywords},
      {"pg_index", indexes},
      {"pg_indexes", index_definitions},
      {"pg_namespace", namespaces},
      {"pg_proc", functions},
      {"pg_roles", roles},
      {"pg_settings", settings},
      {"pg_stat_user_tables", [](Rows& rows) { tables(rows, is_stored); }},
      {"pg_tables", [](Rows& rows) { tables(rows, [](const Object& object) { return object.kind == 'r'; }); }},
      {"pg_tablespace", [](Rows& rows) { rows.add({{"oid", 1663}, {"spcname", "pg_default"}}); }},
      {"pg_type", types},
      {"pg_user", roles},
      {"pg_views", [](Rows& rows) { tables(rows, kIsView); }},
      {"character_sets", [](Rows& rows) { rows.add({}); }},
      {"columns", columns},
      {"constraint_column_usage", [](Rows& rows) { keys(rows, /*by_column=*/true); }},
      {"key_column_usage", [](Rows& rows) { keys(rows, /*by_column=*/true); }},
      {"schemata", namespaces},
      {"table_constraints", [](Rows& rows) { keys(rows, /*by_column=*/false); }},
      {"table_privileges", [](Rows& rows) { tables(rows, is_stored); }},
      {"tables", [](Rows& rows) { tables(rows, [](const Object& object) { return object.kind != 'i'; }); }},
      {"views", [](Rows& rows) { tables(rows, kIsView); }}};
  return *kFillers;
}

}  // namespace

Result<MemoryTable> catalog_table(const Layout& layout, const Objects* objects, Work& work) {
  const auto fill = fillers().find(layout.name);
  return Rows(layout, objects, work).make(objects != nullptr && fill != fillers().end() ? fill->second : [](Rows&) {});
}

}  // namespace th::query
