#pragma once

#include <cstddef>
#include <span>
#include <type_traits>

namespace seqsplit {

// A row-major matrix in memory that the view does not own. It needs no alignment.
template <typename T>
struct MatrixView {
  T* data = nullptr;
  int row_count = 0;
  int column_count = 0;
  // Elements from the start of one row to the start of the next.
  ptrdiff_t row_stride = column_count;

  std::span<T> GetRow(int row) const {
    return {data + row * row_stride, static_cast<size_t>(column_count)};
  }
  MatrixView SliceRows(int first_row, int count) const {
    return {data + first_row * row_stride, count, column_count, row_stride};
  }
  MatrixView SliceColumns(int first_column, int count) const {
    return {data + first_column, row_count, count, row_stride};
  }
  operator MatrixView<const T>() const
    requires(!std::is_const_v<T>)
  {
    return {data, row_count, column_count, row_stride};
  }
};

}  // namespace seqsplit
