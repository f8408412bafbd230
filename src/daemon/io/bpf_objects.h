// Calls that create and attach eBPF objects. All throw std::system_error.
#pragma once

#include <linux/bpf.h>
#include <linux/rtnetlink.h>

#include <cstdint>
#include <span>

#include "base/file_descriptor.h"

namespace suvi {

// The kernel refuses a request whose unused bytes are not zero.
bpf_attr MakeBpfRequest();
int CallBpf(bpf_cmd command, bpf_attr& request, const char* operation);

FileDescriptor CreateBpfMap(bpf_map_type type, uint32_t key_size, uint32_t value_size,
                            uint32_t entry_count, uint32_t flags = 0);
FileDescriptor LoadClassifierProgram(std::span<const bpf_insn> program);
// Adds a tc filter in the calling thread's network namespace. `flags` is for TCA_BPF_FLAGS.
void AddBpfFilter(const tcmsg& filter, const FileDescriptor& program, uint32_t flags = 0);

}  // namespace suvi
