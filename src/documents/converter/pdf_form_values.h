#pragma once

#include <poppler-page.h>

#include <string>

namespace seqsplit {

// The values of form fields, and text that a signing service or an editor adds, are drawn last, so
// they end a page's text with nothing to say what they mean. Returns `text`, which is that of
// `page` in content order, with the printed label before each: "$6,000" becomes "Monthly rent:
// $6,000". It only adds text.
std::string LabelFormValues(const poppler::page& page, const std::string& text);

}  // namespace seqsplit
