// The CNI plugin's input. The first lines are its environment variables.
#include "cni/request.h"
#include "fuzz_support.h"

namespace suvi {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string_view text = AsText(data, size);
  std::map<std::string, std::string> variables;
  for (const char* name :
       {"CNI_COMMAND", "CNI_CONTAINERID", "CNI_IFNAME", "CNI_NETNS", "CNI_ARGS"}) {
    variables[name] = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), variables[name].size() + 1));
  }
  CniRequest request;
  try {
    ParseCniRequest([&](const char* name) { return variables.at(name); }, text, request);
  } catch (const CniError&) {
    return 0;
  }
  // Otherwise two attachments could have the same ID.
  AbortUnless(std::ranges::count(request.GetAttachmentId(), '/') == 2);
  return 0;
}

}  // namespace suvi
