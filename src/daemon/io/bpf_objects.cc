#include "daemon/io/bpf_objects.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

#include "base/errors.h"

namespace suvi {

bpf_attr MakeBpfRequest() {
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  return request;
}

int CallBpf(bpf_cmd command, bpf_attr& request, const char* operation) {
  return CheckSystemCall(static_cast<int>(syscall(SYS_bpf, command, &request, sizeof request)),
                         operation);
}

FileDescriptor CreateBpfMap(bpf_map_type type, uint32_t key_size, uint32_t value_size,
                            uint32_t entry_count, uint32_t flags) {
  bpf_attr request = MakeBpfRequest();
  request.map_type = type;
  request.key_size = key_size;
  request.value_size = value_size;
  request.max_entries = entry_count;
  request.map_flags = flags;
  return FileDescriptor(CallBpf(BPF_MAP_CREATE, request, "create an eBPF map"));
}

FileDescriptor LoadClassifierProgram(std::span<const bpf_insn> program) {
  bpf_attr request = MakeBpfRequest();
  request.prog_type = BPF_PROG_TYPE_SCHED_CLS;
  request.insn_cnt = program.size();
  request.insns = reinterpret_cast<uintptr_t>(program.data());
  request.license = reinterpret_cast<uintptr_t>("");
  return FileDescriptor(CallBpf(BPF_PROG_LOAD, request, "load an eBPF program"));
}

}  // namespace suvi
