#include "fake/world.h"

#include <cstdio>

#include "base/log.h"
#include "fake/process.h"

namespace th::fake {

World::World(std::uint64_t seed) : random_(seed), net_(*this, random_.next()) {}

World::~World() {
  for (auto& [node, host] : hosts_) {
    for (const auto& process : host.processes_) process->end();
  }
  scheduler_.cancel_all(nullptr);
  for (auto& [node, host] : hosts_) {
    for (const auto& process : host.processes_) process->clean_up();
  }
  if (printing_) {
    log::set_sink(log::Level::error, [](log::Level, std::string_view line) { fmt::print(stderr, "{}\n", line); });
  }
}

Host& World::host(NodeId node) { return hosts_.try_emplace(node, *this, node).first->second; }

std::vector<NodeId> World::nodes() const {
  std::vector<NodeId> ids;
  ids.reserve(hosts_.size());
  for (const auto& [node, host] : hosts_) ids.push_back(node);
  return ids;
}

void World::run_for(Duration span) {
  const Duration end = elapsed() + span;
  while (scheduler_.step(end)) running_ = {};
}

bool World::run_until(Fn<bool()> done, Duration patience) {
  const Duration end = elapsed() + patience;
  while (!done()) {
    if (!scheduler_.step(end)) return done();
    running_ = {};
  }
  return true;
}

Result<Bytes> World::compile(std::string_view wasm) {
  if (!compiler_) return fail(Code::failed, "no_compiler", "this simulated world has no compiler");
  return compiler_(wasm);
}

void World::print_log() {
  printing_ = true;
  log::set_sink(log::Level::debug, [this](log::Level, std::string_view line) {
    const std::string who = running_ ? fmt::format("n{}", running_) : "--";
    fmt::print(stderr, "{:10.6f} {:3} {}\n", std::chrono::duration<double>(elapsed()).count(), who, line);
  });
}

}  // namespace th::fake
