#include "pgwire/transaction.h"

#include <ranges>

#include "ingest/formats/bad_input.h"

namespace th::pgwire {
namespace {

std::unexpected<Error> outside_a_block() {
  return refuse("no_active_sql_transaction", "savepoints can only be used in transaction blocks");
}

}  // namespace

void Transaction::start_with(const Settings& settings) {
  first_ = committed_ = settings;
  reset_all();
}

Result<> Transaction::set(const std::string& name, const std::optional<std::string>& value, bool is_local) {
  const auto change = [&](Settings settings) -> Result<Settings> {
    settings.erase(name);
    if (value || first_.contains(name)) settings[name] = value ? *value : first_.at(name);
    TH_TRY(check_size(settings));
    return settings;
  };
  Settings lasting = is_local ? current_.lasting : TH_TRY(change(current_.lasting));
  current_ = {std::move(lasting), TH_TRY(change(current_.seen))};
  return {};
}

void Transaction::end(bool commits) {
  if (commits && status_ != Status::failed) committed_ = current_.lasting;
  current_.lasting = current_.seen = committed_;
  savepoints_.clear();
  status_ = Status::idle;
}

void Transaction::fail() {
  if (status_ == Status::idle) return end(/*commits=*/false);
  status_ = Status::failed;
  current_ = savepoints_.empty() ? Values{committed_, committed_} : savepoints_.back().values;
}

Result<> Transaction::save(const std::string& name, Holdings& holdings) {
  if (status_ == Status::idle) return outside_a_block();
  const std::size_t size_bytes = name.size() + size_bytes_of(current_.lasting) + size_bytes_of(current_.seen);
  Holdings::Part memory = TH_TRY(holdings.take(size_bytes));
  savepoints_.push_back({name, current_, std::move(memory)});
  return {};
}

Result<> Transaction::unwind_to(const std::string& name) {
  if (status_ == Status::idle) return outside_a_block();
  const auto found = std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), name, &Savepoint::name);
  if (found == savepoints_.rend())
    return refuse("invalid_savepoint_specification", "savepoint {} does not exist", quoted_text(name));
  savepoints_.erase(found.base(), savepoints_.end());
  return {};
}

Result<> Transaction::release(const std::string& name) {
  TH_TRY(unwind_to(name));
  savepoints_.pop_back();
  return {};
}

Result<> Transaction::roll_back_to(const std::string& name) {
  TH_TRY(unwind_to(name));
  current_ = savepoints_.back().values;
  status_ = Status::open;
  return {};
}

}  // namespace th::pgwire
