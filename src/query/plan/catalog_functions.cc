#include "query/plan/catalog_functions.h"

#include <absl/strings/ascii.h>

#include "ingest/formats/bad_input.h"
#include "query/plan/builtins.h"
#include "query/plan/functions.h"
#include "query/plan/headings.h"
#include "query/sql/identifiers.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Labels = std::map<std::int64_t, std::string>;
using Numbers = std::map<std::string, std::int64_t>;

constexpr Type kBoolean{Kind::boolean};
// The key of an index's column is the index's number times this, plus the column's.
constexpr std::int64_t kKeysOfAnIndex = 2 * kMaxColumns;

// Null where the key has none.
Result<TermId> label_of(Terms& terms, TermId key, const Labels& labels) {
  Term table{.type = kText};
  std::vector<Constant> keys;
  for (const auto& [number, text] : labels) {
    table.list.push_back(number);
    table.texts.push_back(text);
    keys.push_back({Type(), number});
  }
  const TermId known = TH_TRY(terms.choose(TH_TRY(terms.listed(key, std::move(keys))), key, TH_TRY(terms.null())));
  return terms.call(Function::label, {known}, "a name", std::move(table));
}

// Likewise.
Result<TermId> number_of(Terms& terms, TermId name, const Numbers& numbers) {
  Term table;
  std::vector<Constant> names;
  for (const auto& [text, number] : numbers) {
    table.list.push_back(number);
    table.texts.push_back(text);
    names.push_back({kText, 0, text});
  }
  const TermId known = TH_TRY(terms.choose(TH_TRY(terms.listed(name, std::move(names))), name, TH_TRY(terms.null())));
  return terms.call(Function::key_of_label, {known}, "a name", std::move(table));
}

// The objects of one kind.
struct Directory {
  Labels shown;
  Numbers spelled;

  void add(Oid oid, const std::string& name, std::initializer_list<std::string> others = {}) {
    shown[oid] = name;
    spelled[name] = oid;
    for (const std::string& other : others) spelled[other] = oid;
  }
};

Directory types() {
  Directory all{.shown = {{0, "-"}}, .spelled = {{"int", oid::kInt4}, {"decimal", oid::kNumeric}}};
  for (const PgType& type : kPgTypes) {
    const std::string own(type.name);
    const std::string name(type.sql_name.empty() ? type.name : type.sql_name);
    all.add(type.oid, name, {own, "pg_catalog." + own});
    if (type.array != 0) all.add(type.array, name + "[]", {"_" + own, own + "[]"});
  }
  return all;
}

Directory directory_of(const Objects& objects, Type type) {
  if (type == kRegType) return types();
  Directory all;
  if (type == kRegProc) {
    all.add(0, "-");
    for (const auto& [name, oid] : functions_of_types()) all.add(oid, name);
  }
  if (type == kRegRole && !objects.session().user.empty()) all.add(kUserOid, objects.session().user);
  if (type == kRegRole) all.add(kOwnerOid, std::string(kOwnerName));
  for (const auto [oid, name] : kNamespaces) {
    if (type == kRegNamespace) all.add(oid, std::string(name));
  }
  for (const Object& object : type == kRegClass ? objects.all() : std::span<const Object>()) {
    const std::string name = quoted_identifier(object.name);
    const std::string full = fmt::format("{}.{}", object.schema.name, name);
    all.add(object.oid, object.schema.oid == kInformationSchema.oid ? full : name,
            {full, fmt::format(R"({}."{}")", object.schema.name, object.name),
             fmt::format(R"("{}"."{}")", object.schema.name, object.name), '"' + object.name + '"'});
  }
  return all;
}

// Null for a name that no object has.
Result<TermId> find_object(Context& context, TermId id, Type type) {
  Terms& terms = context.terms;
  if (const Constant given = terms.constant_at(id).value_or(Constant()); given.type == kText && given.value) {
    if (const Result<Constant> number = read_as(given, Kind::exact)) return terms.constant(*number);
    std::string name;
    for (const std::string& part : read_identifiers(given.text).value_or(std::vector<std::string>()))
      name.append(name.empty() ? "" : ".") += type == kRegClass ? quoted_identifier(part) : part;
    if (!name.empty()) id = TH_TRY(text_constant(terms, std::move(name)));
  }
  if (terms.type(id) != kText) return terms.convert(TH_TRY(object_number(context, id)), Type(), "an object's number");
  return number_of(terms, id, directory_of(context.surroundings.objects(), type).spelled);
}

Result<TermId> name_of_object(Context& context, TermId number, Type type) {
  Terms& terms = context.terms;
  const TermId known = TH_TRY(label_of(terms, number, directory_of(context.surroundings.objects(), type).shown));
  const TermId name = TH_TRY(terms.coalesce(known, TH_TRY(to_text(terms, number))));
  return terms.call(Function::relabel, {name}, "a name", {.type = type});
}

struct CatalogCall {
  Context& context;
  const std::string& name;
  std::span<const TermId> args;
  Terms& terms = context.terms;
  const Objects& objects = context.surroundings.objects();

  Result<TermId> number(std::size_t at) const {
    return terms.convert(TH_TRY(object_number(context, args[at])), Type(), name);
  }
  Result<TermId> text(std::string value) const { return text_constant(terms, std::move(value)); }
  Result<TermId> truth(bool value) const { return terms.constant({kBoolean, value ? 1 : 0}); }
};

Result<TermId> version(const CatalogCall& call) {
  return call.text(fmt::format("PostgreSQL {} (Tallyhost), 64-bit", default_settings().at("server_version")));
}

Result<TermId> user(const CatalogCall& call) {
  if (call.objects.session().user.empty()) return unsupported(call.name + " over HTTP");
  return call.text(call.objects.session().user);
}

Result<TermId> schemas(const CatalogCall& call) {
  const TermId all = TH_TRY(call.terms.constant({array_of(kText), 0, "{pg_catalog,public}"}));
  return call.terms.choose(call.args[0], all, TH_TRY(call.text("{public}")));
}

Result<TermId> setting(const CatalogCall& call) {
  Terms& terms = call.terms;
  std::map<std::string, std::string> all = call.objects.session().settings;
  for (const auto& [name, usual] : default_settings()) all.emplace(absl::AsciiStrToLower(name), usual);
  Numbers places;
  Labels values;
  for (const auto& [name, value] : all) values[places[name] = std::ssize(values)] = value;
  const TermId name = TH_TRY(terms.call(Function::lower, {call.args[0]}, call.name));
  const TermId value = TH_TRY(label_of(terms, TH_TRY(number_of(terms, name, places)), values));
  const Constant given = terms.constant_at(call.args[0]).value_or(Constant());
  if (call.args.size() == 1 && terms[value].op == Op::null && given.value && given.parameter == 0)
    return bad_sql("there is no setting named {}", quoted_text(given.text));
  return value;
}

// A query changes nothing, so the setting must have the value already. asyncpg turns `jit` off in this way.
Result<TermId> set_setting(const CatalogCall& call) {
  const TermId value = TH_TRY(setting({call.context, call.name, call.args.first(1)}));
  if (value == call.args[1]) return value;
  return unsupported("set_config beside other columns, or with parameters,");
}

Result<TermId> format_type(const CatalogCall& call) {
  Terms& terms = call.terms;
  const TermId type = TH_TRY(call.number(0));
  const TermId modifier =
      TH_TRY(terms.arithmetic('-', TH_TRY(call.number(1)), TH_TRY(terms.integer(numeric_modifier(0, 0)))));
  const TermId unit = TH_TRY(terms.integer(numeric_modifier(1, 0) - numeric_modifier(0, 0)));
  const std::array parts{
      TH_TRY(call.text("numeric(")),
      TH_TRY(to_text(terms, TH_TRY(terms.call(Function::whole_quotient, {modifier, unit}, call.name)))),
      TH_TRY(call.text(",")), TH_TRY(to_text(terms, TH_TRY(terms.arithmetic('%', modifier, unit)))),
      TH_TRY(call.text(")"))};
  const TermId is_decimal = TH_TRY(terms.within(type, oid::kNumeric, oid::kNumeric));
  const TermId has_size = TH_TRY(terms.join(Op::all, is_decimal, TH_TRY(terms.within(modifier, 0, kUnbounded))));
  return terms.choose(has_size, TH_TRY(concatenated(terms, parts)), TH_TRY(label_of(terms, type, types().shown)));
}

Result<TermId> index_definition(const CatalogCall& call) {
  Terms& terms = call.terms;
  const bool is_pretty = call.args.size() == 3 && terms.constant_at(call.args[2]).value_or(Constant()).value == 1;
  Labels labels;
  for (const Object& index : call.objects.all()) {
    if (index.kind != 'i') continue;
    std::int64_t key = index.oid * kKeysOfAnIndex;
    labels[key] = index.definition(is_pretty);
    for (const Object::Attribute& column : index.columns) labels[++key] = quoted_identifier(column.name);
  }
  const TermId first = TH_TRY(terms.arithmetic('*', TH_TRY(call.number(0)), TH_TRY(terms.integer(kKeysOfAnIndex))));
  return label_of(terms, call.args.size() == 1 ? first : TH_TRY(terms.arithmetic('+', first, TH_TRY(call.number(1)))),
                  labels);
}

Result<TermId> constraint_definition(const CatalogCall& call) {
  Labels labels;
  for (const Object& index : call.objects.all()) {
    if (index.constraint != 0) labels[index.constraint] = fmt::format("PRIMARY KEY ({})", index.column_names());
  }
  return label_of(call.terms, TH_TRY(call.number(0)), labels);
}

// Only information_schema is not on the search path.
Result<TermId> is_visible(const CatalogCall& call) {
  return call.terms.negate(
      TH_TRY(call.terms.within(TH_TRY(call.number(0)), kInformationSchema.oid, kFirstTableOid - 1)));
}

// Whatever can be seen can be read, and nothing can be changed. The user may come first.
Result<TermId> has_privilege(const CatalogCall& call) {
  Terms& terms = call.terms;
  const TermId reads = TH_TRY(terms.call(Function::matches, {call.args.back()}, call.name,
                                         {.texts = {R"((?i)(^|,)\s*(select|usage|connect)\s*(,|$))", ""}}));
  if (!call.name.contains("table") && !call.name.contains("column")) return reads;
  const std::size_t after = call.name == "has_column_privilege" ? 2 : 1;
  if (call.args.size() <= after) return bad_sql("{} cannot take {} arguments", call.name, call.args.size());
  const TermId table = TH_TRY(find_object(call.context, call.args[call.args.size() - 1 - after], kRegClass));
  const TermId name = TH_TRY(label_of(terms, table, directory_of(call.objects, kRegClass).shown));
  return terms.join(Op::all, reads, TH_TRY(terms.negate(TH_TRY(terms.is_null(name)))));
}

Result<TermId> pretty_size(const CatalogCall& call) {
  Terms& terms = call.terms;
  const TermId size = TH_TRY(terms.number(call.args[0], call.name));
  TermId text = TH_TRY(terms.null());
  for (Int128 unit = 1; const char* const name : {" bytes", " kB", " MB", " GB", " TB", " PB"}) {
    const TermId count = TH_TRY(terms.to_exact(TH_TRY(terms.arithmetic('/', size, TH_TRY(terms.integer(unit)))), 0));
    const TermId own = TH_TRY(concatenated(terms, std::array{TH_TRY(to_text(terms, count)), TH_TRY(call.text(name))}));
    text = unit == 1
               ? own
               : TH_TRY(terms.choose(TH_TRY(terms.compare(">=", size, TH_TRY(terms.integer(10 * unit)))), own, text));
    unit *= 1024;
  }
  return text;
}

Result<TermId> to_object(const CatalogCall& call) {
  const Type type = call.name == "to_regclass" ? kRegClass : call.name == "to_regtype" ? kRegType : kRegNamespace;
  return name_of_object(call.context, TH_TRY(find_object(call.context, call.args[0], type)), type);
}

Result<TermId> type_of_value(const CatalogCall& call) {
  const bool is_short = call.terms.type(call.args[0]) == Type() && call.context.bits_of(call.args[0]) <= 32;
  return name_of_object(call.context,
                        TH_TRY(call.terms.integer(is_short ? oid::kInt4 : oid_of(call.terms.type(call.args[0])))),
                        kRegType);
}

struct CatalogFunction {
  std::string_view names;  // With spaces between them.
  std::size_t least_args = 0;
  std::size_t most_args = 0;
  Result<TermId> (*make)(const CatalogCall&) = nullptr;
};

constexpr std::array kFunctions{
    CatalogFunction{"version", 0, 0, version},
    CatalogFunction{"current_user session_user current_role", 0, 0, user},
    CatalogFunction{"current_database current_catalog", 0, 0,
                    [](const CatalogCall& call) { return call.text(call.objects.session().database); }},
    CatalogFunction{"current_schema", 0, 0, [](const CatalogCall& call) { return call.text("public"); }},
    CatalogFunction{"current_schemas", 1, 1, schemas},
    CatalogFunction{"current_setting", 1, 2, setting},
    CatalogFunction{"set_config", 3, 3, set_setting},
    CatalogFunction{"pg_backend_pid", 0, 0,
                    [](const CatalogCall& call) { return call.terms.integer(call.objects.session().backend_pid); }},
    CatalogFunction{
        "pg_is_in_recovery", 0, 0,
        [](const CatalogCall& call) { return call.truth(call.objects.session().setting("in_hot_standby") == "on"); }},
    CatalogFunction{"pg_relation_is_publishable", 0, 1, [](const CatalogCall& call) { return call.truth(false); }},
    CatalogFunction{"format_type", 2, 2, format_type},
    CatalogFunction{"pg_typeof", 1, 1, type_of_value},
    CatalogFunction{"pg_get_indexdef", 1, 3, index_definition},
    CatalogFunction{"pg_get_constraintdef", 1, 2, constraint_definition},
    CatalogFunction{"pg_get_userbyid", 1, 1,
                    [](const CatalogCall& call) -> Result<TermId> {
                      return label_of(call.terms, TH_TRY(call.number(0)), directory_of(call.objects, kRegRole).shown);
                    }},
    CatalogFunction{"pg_encoding_to_char", 1, 1,
                    [](const CatalogCall& call) -> Result<TermId> {
                      return label_of(call.terms, TH_TRY(call.number(0)), {{6, "UTF8"}});
                    }},
    CatalogFunction{"pg_table_is_visible pg_type_is_visible pg_function_is_visible pg_collation_is_visible", 1, 1,
                    is_visible},
    CatalogFunction{
        "has_table_privilege has_any_column_privilege has_column_privilege has_schema_privilege has_database_privilege",
        2, 4, has_privilege},
    CatalogFunction{"to_regclass to_regtype to_regnamespace", 1, 1, to_object},
    CatalogFunction{"pg_size_pretty", 1, 1, pretty_size},
    // A pool calls it before it lends a connection again. No lock can be taken.
    CatalogFunction{"pg_advisory_unlock_all", 0, 0, [](const CatalogCall& call) { return call.text(""); }},
    // The coordinator does not know them.
    CatalogFunction{"pg_table_size pg_relation_size pg_total_relation_size pg_indexes_size pg_database_size", 1, 2,
                    [](const CatalogCall& call) { return call.terms.constant({Type()}); }},
    // Of things that no table has.
    CatalogFunction{
        "obj_description col_description shobj_description pg_get_expr pg_get_serial_sequence pg_get_viewdef "
        "pg_get_ruledef pg_get_triggerdef pg_get_partkeydef pg_get_statisticsobjdef_columns pg_get_function_result "
        "pg_get_function_arguments pg_get_function_identity_arguments pg_tablespace_location",
        1, 3, [](const CatalogCall& call) { return call.terms.constant({kText}); }},
};

}  // namespace

Result<std::optional<TermId>> call_catalog_function(Context& context, const std::string& name,
                                                    std::span<const TermId> args) {
  static const auto* const kByName = new auto(by_name<CatalogFunction>({kFunctions}));
  const auto found = kByName->find(name);
  if (found == kByName->end()) return std::nullopt;
  if (args.size() < found->second->least_args || args.size() > found->second->most_args)
    return bad_sql("{} cannot take {} arguments", name, args.size());
  return found->second->make({context, name, args});
}

Result<TermId> object_name(Context& context, const std::string& type, TermId id) {
  Terms& terms = context.terms;
  // Tools name functions that are not listed here, and that no type has.
  if (type == "regproc") {
    if (terms.type(id).is_number())
      return name_of_object(context, TH_TRY(find_object(context, id, kRegProc)), kRegProc);
    const std::array args{TH_TRY(to_text(terms, id)), TH_TRY(text_constant(terms, "pg_catalog.")),
                          TH_TRY(text_constant(terms, ""))};
    return terms.call(Function::relabel, {TH_TRY(call_function(terms, "replace", args, 0))}, "a name",
                      {.type = kRegProc});
  }
  const std::map<std::string, Type> known{
      {"regclass", kRegClass}, {"regtype", kRegType}, {"regnamespace", kRegNamespace}, {"regrole", kRegRole}};
  if (!known.contains(type)) return unsupported("a cast to " + type);
  const TermId number = TH_TRY(find_object(context, id, known.at(type)));
  const Constant given = terms.constant_at(id).value_or(Constant());
  if (given.value && given.parameter == 0 && terms[number].op == Op::null)
    return fail(Code::not_found, "unknown_table", "there is no {} named {}",
                type == "regclass" ? "table" : type.substr(3), quoted_text(given.text));
  return name_of_object(context, number, known.at(type));
}

Result<TermId> object_number(Context& context, TermId id) {
  Terms& terms = context.terms;
  if (!is_object_name(terms.type(id))) return id;
  const TermId name = TH_TRY(to_text(terms, id));
  const TermId known =
      TH_TRY(number_of(terms, name, directory_of(context.surroundings.objects(), terms.type(id)).spelled));
  const TermId is_number = TH_TRY(terms.call(Function::matches, {name}, "a name", {.texts = {R"(^\d+$)", ""}}));
  const TermId digits = TH_TRY(terms.choose(is_number, name, TH_TRY(terms.null())));
  return terms.coalesce(known, TH_TRY(terms.call(Function::from_text, {digits}, "a name")));
}

}  // namespace th::query
