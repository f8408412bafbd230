#include "daemon/io/bpf_objects.h"

#include <linux/pkt_cls.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/errors.h"
#include "daemon/io/route_socket.h"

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

// tc takes an eBPF program only from an ELF file or a BPF file system.
void AddBpfFilter(const tcmsg& filter, const FileDescriptor& program, uint32_t flags) {
  struct Request {
    tcmsg filter;
    rtattr kind_header = {RTA_LENGTH(sizeof kind), TCA_KIND};
    std::array<char, 4> kind = {"bpf"};
    rtattr options_header = {RTA_LENGTH(RTA_LENGTH(sizeof program) + RTA_LENGTH(sizeof flags)),
                             TCA_OPTIONS};
    rtattr program_header = {RTA_LENGTH(sizeof program), TCA_BPF_FD};
    int program;
    rtattr flags_header = {RTA_LENGTH(sizeof flags), TCA_BPF_FLAGS};
    uint32_t flags;
  };
  RouteSocket().SendRequest(RTM_NEWTFILTER, NLM_F_CREATE | NLM_F_ACK,
                            Request{.filter = filter, .program = program.get(), .flags = flags});
}

}  // namespace suvi
