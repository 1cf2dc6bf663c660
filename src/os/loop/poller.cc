#include "os/loop/poller.h"

#include <sys/eventfd.h>

#include "base/check.h"

namespace th {

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)), wake_up_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Edge-triggered, so that each write wakes it and the counter need never be read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = static_cast<std::uint64_t>(wake_up_.get())}};
  TH_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wake_up_.get(), &event) == 0);
  watches_.resize(wake_up_.get() + 1);
}

void Poller::watch(int descriptor, Watcher& watcher, Interest interest) {
  if (std::cmp_greater_equal(descriptor, watches_.size())) watches_.resize(descriptor + 1);
  Watch& watch = watches_[descriptor];
  if (watch.watcher == &watcher && watch.interest == interest) return;
  epoll_event event{.events = (interest.read ? EPOLLIN : 0U) | (interest.write ? EPOLLOUT : 0U),
                    .data = {.u64 = std::uint64_t{watch.generation} << 32 | static_cast<std::uint32_t>(descriptor)}};
  TH_CHECK(epoll_ctl(epoll_.get(), watch.watcher != nullptr ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, descriptor, &event) == 0);
  watch.watcher = &watcher;
  watch.interest = interest;
}

void Poller::forget(int descriptor) {
  if (std::cmp_greater_equal(descriptor, watches_.size()) || watches_[descriptor].watcher == nullptr) return;
  TH_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr) == 0);
  watches_[descriptor] = {.generation = watches_[descriptor].generation + 1};
}

Poller::Outcome Poller::wait(std::optional<Duration> timeout) {
  events_.resize(watches_.size());  // Room for all, so that one call finds everything that has arrived.
  const int room = static_cast<int>(events_.size());
  int count = -1;
  if (precise_ && timeout) {
    const timespec exact{.tv_sec = *timeout / 1s, .tv_nsec = (*timeout % 1s) / 1ns};
    count = epoll_pwait2(epoll_.get(), events_.data(), room, &exact, nullptr);
    precise_ = count >= 0 || errno == EINTR;  // Linux has it since 5.11.
  } else {
    const auto timeout_ms = timeout ? std::chrono::ceil<std::chrono::milliseconds>(*timeout).count() : -1;
    count = epoll_wait(epoll_.get(), events_.data(), room, static_cast<int>(timeout_ms));
  }
  ready_ = std::max(count, 0);
  return count > 0 ? Outcome::ready : count == 0 ? Outcome::timed_out : Outcome::interrupted;
}

void Poller::dispatch() {
  for (const bool only_urgent : {true, false}) {
    for (epoll_event& event : std::span(events_).first(ready_)) notify(event, only_urgent);
  }
}

void Poller::notify(epoll_event& event, bool only_urgent) {
  const Watch& watch = watches_[static_cast<std::uint32_t>(event.data.u64)];
  if (event.events == 0 || watch.watcher == nullptr || watch.generation != event.data.u64 >> 32) return;
  if (only_urgent && !watch.interest.urgent) return;
  const std::uint32_t found = event.events;
  event.events = 0;
  const bool readable = (found & (EPOLLERR | EPOLLHUP)) != 0 || ((found & EPOLLIN) != 0 && watch.interest.read);
  watch.watcher->on_ready(readable, (found & EPOLLOUT) != 0);
}

void Poller::wake() { eventfd_write(wake_up_.get(), 1); }

}  // namespace th
