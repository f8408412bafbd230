#include "daemon/io/bpf_program.h"

#include <bpf/bpf.h>

#include <system_error>

#include "base/errors.h"

namespace suvi::bpf {
namespace {

bpf_insn Encode(int code, uint8_t target, uint8_t source, size_t offset, int64_t value) {
  return {static_cast<uint8_t>(code), target, source, static_cast<int16_t>(offset),
          static_cast<int32_t>(value)};
}

size_t GetStackOffset(int variable) { return -sizeof(uint64_t) * (variable + 1); }

Program Skip(bpf_insn jump, const Program& body) {
  if (body.size() > INT16_MAX) {
    throw std::system_error(E2BIG, std::generic_category(), "build an eBPF program");
  }
  jump.off = static_cast<int16_t>(body.size());
  return Join({{jump}, body});
}

}  // namespace

Program Join(std::initializer_list<Program> parts) {
  Program program;
  for (const Program& part : parts) program.insert(program.end(), part.begin(), part.end());
  return program;
}

Program Compute(uint8_t operation, uint8_t target, int32_t value) {
  return {Encode(BPF_ALU64 | BPF_K | operation, target, 0, 0, value)};
}

Program Compute32(uint8_t operation, uint8_t target, uint32_t value) {
  return {Encode(BPF_ALU | BPF_K | operation, target, 0, 0, value)};
}

Program Combine(uint8_t operation, uint8_t target, uint8_t source) {
  return {Encode(BPF_ALU64 | BPF_X | operation, target, source, 0, 0)};
}

Program LoadPacketField(uint8_t target, size_t offset) {
  return {Encode(BPF_LDX | BPF_MEM | BPF_W, target, BPF_REG_6, offset, 0)};
}

Program LoadFrameBytes(uint8_t size_code, size_t offset) {
  return {Encode(BPF_LD | BPF_ABS | size_code, 0, 0, 0, static_cast<int64_t>(offset))};
}

Program LoadFrameBytesAt(uint8_t size_code, uint8_t source) {
  return {Encode(BPF_LD | BPF_IND | size_code, 0, source, 0, 0)};
}

Program LoadConstant(uint8_t target, uint64_t value) {
  return {Encode(BPF_LD | BPF_DW, target, 0, 0, static_cast<int64_t>(value)),
          Encode(0, 0, 0, 0, static_cast<int64_t>(value >> 32))};
}

Program LoadVariable(uint8_t target, int variable) {
  return LoadWord(target, BPF_REG_10, GetStackOffset(variable));
}

Program StoreVariable(int variable, uint8_t source) {
  return StoreWord(BPF_REG_10, GetStackOffset(variable), source);
}

Program LoadMapAddress(uint8_t target, const FileDescriptor& map) {
  return {Encode(BPF_LD | BPF_DW, target, BPF_PSEUDO_MAP_VALUE, 0, map.get()), {}};
}

Program LoadWord(uint8_t target, uint8_t base, size_t offset) {
  return {Encode(BPF_LDX | BPF_MEM | BPF_DW, target, base, offset, 0)};
}

Program UpdateAtomically(int32_t operation, uint8_t base, size_t offset, uint8_t source) {
  return {Encode(BPF_STX | BPF_ATOMIC | BPF_DW, base, source, offset, operation)};
}

Program StoreWord(uint8_t base, size_t offset, uint8_t source) {
  return {Encode(BPF_STX | BPF_MEM | BPF_DW, base, source, offset, 0)};
}

Program LoadHalfWord(uint8_t target, uint8_t base, size_t offset) {
  return {Encode(BPF_LDX | BPF_MEM | BPF_W, target, base, offset, 0)};
}

Program UpdateAtomically32(int32_t operation, uint8_t base, size_t offset, uint8_t source) {
  return {Encode(BPF_STX | BPF_ATOMIC | BPF_W, base, source, offset, operation)};
}

Program SkipIf64(uint8_t source, uint8_t comparison, int32_t value,
                 std::initializer_list<Program> body) {
  return Skip(Encode(BPF_JMP | BPF_K | comparison, source, 0, 0, value), Join(body));
}

Program SkipIf(uint8_t source, uint8_t comparison, uint32_t value,
               std::initializer_list<Program> body) {
  return Skip(Encode(BPF_JMP32 | BPF_K | comparison, source, 0, 0, value), Join(body));
}

Program SkipIfRegisters(uint8_t first, uint8_t comparison, uint8_t second,
                        std::initializer_list<Program> body) {
  return Skip(Encode(BPF_JMP | BPF_X | comparison, first, second, 0, 0), Join(body));
}

Program Exit() { return {Encode(BPF_JMP | BPF_EXIT, 0, 0, 0, 0)}; }

FileDescriptor LoadProgram(bpf_prog_type type, std::initializer_list<Program> parts) {
  const Program program = Join({Combine(BPF_MOV, BPF_REG_6, BPF_REG_1), Join(parts), Exit()});
  return FileDescriptor(
      CheckSystemCall(bpf_prog_load(type, "suvi", "", program.data(), program.size(), nullptr),
                      "load an eBPF program"));
}

}  // namespace suvi::bpf
