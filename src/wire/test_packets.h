#pragma once

#include "fake/net.h"
#include "wire/bus.h"

// For tests that aim a fault at one message.
namespace th::fake {

template <class Message>
bool is(const Packet& packet) {
  return packet.kind() == Message::kKind.number;
}

template <class Message>
std::optional<Message> read(const Packet& packet) {
  if (!is<Message>(packet)) return std::nullopt;
  abi::Reader reader(packet.bytes);
  reader.get<std::uint16_t>();
  reader.get<Bus::Ticket>();
  reader.get<Epoch>();
  return abi::decode<Message>(reader.rest());
}

}  // namespace th::fake
