// The entry point of a static position-independent suvi-switch. It moves the program before the C
// library has started and applied the relocations, so this file must call no library function.
#include "daemon/code_address.h"

#ifdef __x86_64__

#include <elf.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cstddef>
#include <cstdint>

#include "daemon/huge_page_heap.h"

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,performance-no-int-to-ptr)
extern "C" {
[[gnu::visibility("hidden")]] extern const Elf64_Ehdr __ehdr_start;
[[gnu::visibility("hidden")]] extern const char etext[];
[[gnu::visibility("hidden")]] extern const char _end[];
}

namespace suvi {
namespace {

constexpr uintptr_t kPageSize = 4096;
// 25 random bits. The kernel's default has 28, and 19 for what it aligns to a huge page.
constexpr uintptr_t kMinAddress = uintptr_t{1} << 40;
constexpr uintptr_t kAddressRange = uintptr_t{1} << 46;
// The linker puts the switch's own code and the C library first; see CMakeLists.txt.
constexpr size_t kHotCodeSize = 2 * kHugePageSize;

uintptr_t RoundUpToPage(uintptr_t size) { return (size + kPageSize - 1) / kPageSize * kPageSize; }
uintptr_t GetProgramAddress() { return reinterpret_cast<uintptr_t>(&__ehdr_start); }
uintptr_t GetProgramSize() { return reinterpret_cast<uintptr_t>(_end) - GetProgramAddress(); }

// syscall(2) would write errno, which does not exist yet.
uintptr_t CallKernel(uintptr_t number, uintptr_t first, uintptr_t second, uintptr_t third = 0,
                     uintptr_t fourth = 0, uintptr_t fifth = 0) {
  asm volatile("mov %4, %%r10; mov %5, %%r8; xor %%r9d, %%r9d; syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(fourth), "r"(fifth)
               : "rcx", "r8", "r9", "r10", "r11", "cc", "memory");
  return number;
}

// Returns zero unless `setting` begins with kCodeAddressSeedPrefix.
uintptr_t ParseAddress(const char* setting) {
  for (const char* prefix = kCodeAddressSeedPrefix; *prefix != '\0'; ++prefix) {
    if (*setting++ != *prefix) return 0;
  }
  uintptr_t seed = 0;
  while (*setting != '\0') seed = 10 * seed + (*setting++ - '0');
  return kMinAddress + seed * kHugePageSize % kAddressRange;
}

// Calls `visit` with each loaded segment, and the offset of its first page.
template <typename Visitor>
void ForEachSegment(Visitor visit) {
  const auto* segments =
      reinterpret_cast<const Elf64_Phdr*>(GetProgramAddress() + __ehdr_start.e_phoff);
  for (size_t index = 0; index < __ehdr_start.e_phnum; ++index) {
    const Elf64_Phdr& segment = segments[index];
    if (segment.p_type == PT_LOAD) visit(segment.p_vaddr / kPageSize * kPageSize, segment);
  }
}

// The old mapping stays usable after a failure, because the writable segment is the last.
bool MapProgram(uintptr_t address) {
  // What no segment replaces is the .bss section.
  if (CallKernel(SYS_mmap, address, GetProgramSize(), PROT_READ | PROT_WRITE,
                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1) != address) {
    return false;
  }
  bool is_mapped = true;
  ForEachSegment([&](uintptr_t offset, const Elf64_Phdr& segment) {
    const size_t size = RoundUpToPage(segment.p_vaddr + segment.p_filesz) - offset;
    is_mapped = is_mapped && CallKernel(SYS_mremap, GetProgramAddress() + offset, size, size,
                                        MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP,
                                        address + offset) == address + offset;
  });
  if (!is_mapped) CallKernel(SYS_munmap, address, GetProgramSize());
  return is_mapped;
}

// Where the file system has huge pages, all switches share two. They must lie within one mapping,
// so the relocations before the code join that.
void CollapseHotCode() {
  CallKernel(SYS_mprotect, GetProgramAddress(), kHotCodeSize, PROT_READ | PROT_EXEC);
  CallKernel(SYS_madvise, GetProgramAddress(), kHotCodeSize, kMadviseCollapse);
}

// `stack` is the process's initial one: the arguments, the environment and the auxiliary vector.
[[noreturn]] void StartCLibrary(const uintptr_t* stack) {
  asm volatile("mov %0, %%rsp; jmp _start" : : "r"(stack), "d"(0) : "memory");
  __builtin_unreachable();
}

// Runs at the new address.
[[noreturn]] void FinishMove(const uintptr_t* stack, uintptr_t old_address) {
  // The kernel may have put the vDSO between two segments.
  ForEachSegment([&](uintptr_t offset, const Elf64_Phdr& segment) {
    CallKernel(SYS_munmap, old_address + offset, segment.p_vaddr + segment.p_memsz - offset);
  });
  if (reinterpret_cast<uintptr_t>(etext) >= GetProgramAddress() + kHotCodeSize) CollapseHotCode();
  StartCLibrary(stack);
}

}  // namespace

extern "C" [[noreturn]] void MoveProgram(uintptr_t* stack) {
  uintptr_t address = 0;
  uintptr_t* entry = stack + stack[0] + 2;
  for (; *entry != 0; ++entry) {
    if (address == 0) address = ParseAddress(reinterpret_cast<const char*>(*entry));
  }
  if (address == 0 || !MapProgram(address)) StartCLibrary(stack);
  const uintptr_t distance = address - GetProgramAddress();
  for (++entry; entry[0] != AT_NULL; entry += 2) {
    if (entry[0] == AT_PHDR || entry[0] == AT_ENTRY) entry[1] += distance;
  }
  reinterpret_cast<decltype(&FinishMove)>(reinterpret_cast<uintptr_t>(&FinishMove) + distance)(
      stack, GetProgramAddress());
  __builtin_unreachable();
}

}  // namespace suvi
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,performance-no-int-to-ptr)

asm(".pushsection .text; .globl StartAtCodeAddress; StartAtCodeAddress:"
    "mov %rsp, %rdi; call MoveProgram; .popsection");

#endif
