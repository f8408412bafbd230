// An eBPF program that counts the frames that a host sends on a device, before any queue and also
// without a carrier. Unlike the kernel's drop counters, it counts each segment of a large packet.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"

namespace suvi {

// Returns the counter's id. The counter lasts as long as the device, which is in the calling
// thread's network namespace. Before Linux 6.6 it needs a clsact qdisc, which only a device that
// `is_owned` by the fabric gets. Warns and returns zero if the kernel refuses it.
uint32_t AddSentFrameCounter(const std::string& device_name, bool is_owned);
// Detaches the counter from a device in the calling thread's network namespace, if that has it.
void RemoveSentFrameCounter(int device_index, uint32_t counter_id);

// The descriptor keeps the counter readable after its device is gone. It is not open if no counter
// has `counter_id`, or the kernel refuses access.
FileDescriptor OpenSentFrameCounter(uint32_t counter_id);

// The result keeps the counter in existence, and takes no descriptor. It is null if the counter
// cannot be opened.
std::shared_ptr<void> RetainSentFrameCounter(uint32_t counter_id);

// Makes the calling thread's network namespace retain the counter `counter_id` instead of
// `old_counter_id`, so that it outlasts its device and all processes. This attaches a program
// without effect to the loopback device. It does nothing before Linux 6.6.
void RetainCounterInNamespace(uint32_t counter_id, uint32_t old_counter_id);

// Lasts as long as the counter, in all processes.
void InvalidateSentFrameCounter(const FileDescriptor& counter);

// Returns nothing if `counter` is not open, or was invalidated.
std::optional<uint64_t> ReadSentFrameCount(const FileDescriptor& counter);

}  // namespace suvi
