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

bool IsTableCell(const Object& element) {
  const Object type = GetEntry(element, "S");
  return type.isName("TD") || type.isName("TH");
}

// Returns the object number of the innermost table cell that is or contains the structure element
// `reference`, or 0. `ids_by_element` caches the results.
int FindTableCell(XRef& objects, const Object& reference, std::map<int, int>& ids_by_element,
                  int depth = 0) {
  if (!reference.isRef() || depth == kMaxTreeDepth) return 0;
  const auto [entry, is_new] = ids_by_element.try_emplace(reference.getRefNum());
  if (!is_new) return entry->second;
  const Object element = reference.fetch(&objects);
  if (IsTableCell(element)) {
    entry->second = reference.getRefNum();
  } else if (element.isDict()) {
    entry->second = FindTableCell(objects, element.dictLookupNF("P"), ids_by_element, depth + 1);
  }
  return entry->second;
}

// Returns the attribute `name` of `cell`, whose entry "A" is one dictionary or an array of them.
size_t GetSpan(const Object& cell, const char* name) {
  const Object attributes = GetEntry(cell, "A");
  Object span = GetEntry(attributes, name);
  for (int index = 0; !span.isNum() && attributes.isArray() && index < attributes.arrayGetLength();
       ++index)
    span = GetEntry(attributes.arrayGet(index), name);
  return static_cast<size_t>(std::clamp(span.getNumWithDefaultValue(1), 1.0, 1e4));
}

// Returns the object number of the parent of the structure element `element`, or 0.
int GetParentId(const Object& element) {
  return element.isDict() && element.dictLookupNF("P").isRef()
             ? element.dictLookupNF("P").getRefNum()
             : 0;
}

TaggedRow ReadRow(const Object& element) {
  const Object parent = GetEntry(element, "P"), children = GetEntry(element, "K");
  const Object parent_type = GetEntry(parent, "S");
  const bool is_in_group =
      parent_type.isName("THead") || parent_type.isName("TBody") || parent_type.isName("TFoot");
  TaggedRow row{.table_id = GetParentId(is_in_group ? parent : element)};
  const auto add_cell = [&](const Object& reference, const Object& cell) {
    if (reference.isRef() && IsTableCell(cell))
      row.cells.push_back(
          {reference.getRefNum(), GetSpan(cell, "ColSpan"), GetSpan(cell, "RowSpan")});
  };
  if (children.isDict()) add_cell(element.dictLookupNF("K"), children);
  for (int index = 0; children.isArray() && index < children.arrayGetLength(); ++index)
    add_cell(children.arrayGetNF(index), children.arrayGet(index));
  return row;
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
  std::set<int> row_ids;
  for (const auto& [element_id, cell_id] : ids_by_element) {
    if (element_id != cell_id || cell_id == 0) continue;
    const XRefEntry& entry = *objects.getEntry(cell_id);
    const Object cell = objects.fetch(cell_id, entry.type == xrefEntryCompressed ? 0 : entry.gen);
    if (!row_ids.insert(GetParentId(cell)).second) continue;
    const Object row = GetEntry(cell, "P");
    if (GetEntry(row, "S").isName("TR")) drawing.tagged_rows.push_back(ReadRow(row));
  }
}

}  // namespace seqsplit
