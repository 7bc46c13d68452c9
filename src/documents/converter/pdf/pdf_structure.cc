#include "documents/converter/pdf/pdf_structure.h"

#include <PDFDoc.h>

#include <map>

namespace seqsplit {
namespace {

constexpr int kMaxTreeDepth = 16;  // A damaged file can have a cycle.

Object GetEntry(const Object& dictionary, const char* key) {
  return dictionary.isDict() ? dictionary.dictLookup(key) : Object(objNull);
}

// Returns the value of `key` in the number tree `node`, or null.
Object FindNumberTreeValue(Object node, int key) {
  for (int depth = 0; depth < kMaxTreeDepth && node.isDict(); ++depth) {
    const Object entries = GetEntry(node, "Nums"), children = GetEntry(node, "Kids");
    for (int index = 0; entries.isArray() && index + 1 < entries.arrayGetLength(); index += 2) {
      const Object entry_key = entries.arrayGet(index);
      if (entry_key.isInt() && entry_key.getInt() == key) return entries.arrayGet(index + 1);
    }
    node = Object(objNull);
    for (int index = 0; children.isArray() && index < children.arrayGetLength(); ++index) {
      Object child = children.arrayGet(index);
      const Object limits = GetEntry(child, "Limits");
      if (limits.isArray() && limits.arrayGetLength() == 2 &&
          limits.arrayGet(1).getNumWithDefaultValue(-1) >= key) {
        node = std::move(child);
        break;
      }
    }
  }
  return Object(objNull);
}

// Returns the object number of the innermost table cell that is or contains the structure element
// `reference`, or 0. `ids_by_element` caches the results.
int FindTableCell(XRef& objects, const Object& reference, std::map<int, int>& ids_by_element,
                  int depth = 0) {
  if (!reference.isRef() || depth == kMaxTreeDepth) return 0;
  const auto [entry, is_new] = ids_by_element.try_emplace(reference.getRefNum());
  if (!is_new) return entry->second;
  const Object element = reference.fetch(&objects), type = GetEntry(element, "S");
  if (type.isName("TD") || type.isName("TH")) {
    entry->second = reference.getRefNum();
  } else if (element.isDict()) {
    entry->second = FindTableCell(objects, element.dictLookupNF("P"), ids_by_element, depth + 1);
  }
  return entry->second;
}

}  // namespace

void AssignTableCells(PDFDoc& pdf, int page_number, PdfDrawing& drawing) {
  XRef& objects = *pdf.getXRef();
  const Object key = GetEntry(objects.fetch(pdf.getPage(page_number)->getRef()), "StructParents");
  if (!key.isInt()) return;
  const Object elements = FindNumberTreeValue(
      GetEntry(GetEntry(objects.getCatalog(), "StructTreeRoot"), "ParentTree"), key.getInt());
  if (!elements.isArray()) return;
  std::map<int, int> ids_by_element;
  for (PdfGlyph& glyph : drawing.glyphs) {
    if (glyph.marked_content_id >= 0 && glyph.marked_content_id < elements.arrayGetLength())
      glyph.table_cell_id =
          FindTableCell(objects, elements.arrayGetNF(glyph.marked_content_id), ids_by_element);
  }
}

}  // namespace seqsplit
