#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <utility>

#include "base/types.h"

namespace th {

// Tasks handed between threads without a lock. With a mutex, a worker of low priority that lost its core while
// holding it would stall the loop.
class TaskInbox {
 public:
  TaskInbox() = default;
  TaskInbox(const TaskInbox&) = delete;
  TaskInbox& operator=(const TaskInbox&) = delete;
  ~TaskInbox() {
    std::deque<Task> dropped;
    move_to(dropped);
  }

  void push(Task task) {
    auto* const node = new Node{std::move(task), newest_.load(std::memory_order_relaxed)};
    while (!newest_.compare_exchange_weak(node->next, node)) {
    }
  }

  bool empty() const { return newest_.load() == nullptr; }

  // Appends the tasks in the order of their pushes.
  void move_to(std::deque<Task>& out) {
    Node* oldest = nullptr;
    for (Node* node = newest_.exchange(nullptr); node != nullptr;) {
      Node* const older = std::exchange(node->next, oldest);
      oldest = std::exchange(node, older);
    }
    while (oldest != nullptr) {
      const std::unique_ptr<Node> node(std::exchange(oldest, oldest->next));
      out.push_back(std::move(node->task));
    }
  }

 private:
  struct Node {
    Task task;
    Node* next;
  };

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace th
