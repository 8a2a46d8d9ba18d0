//! Pages of rows as Arrow's record batches, which any library can take through Arrow's C interface.

use std::sync::Arc;

use arrow_buffer::{BooleanBuffer, Buffer};
use arrow_data::ArrayData;
use arrow_data::ffi::FFI_ArrowArray;
use arrow_schema::ffi::FFI_ArrowSchema;
use arrow_schema::{DataType, Field, TimeUnit};
use futures_util::FutureExt;
use pyo3::prelude::*;
use pyo3::types::{PyCapsule, PyList};
use rightlink_client::Error;
use rightlink_columns::{Batch, Cells, Column, Strings};

use crate::items::{Fetching, Page, Paged};

/// Gathers the pages of a scan or an export. What it has gathered outlasts an error.
pub struct Batches {
    /// It is `None` once it has given its last page.
    pages: Option<Box<dyn Paged>>,
    batch: Batch,
    /// A record could not be added, and none may be skipped.
    problem: Option<String>,
}

#[derive(Clone)]
#[pyclass(frozen, module = "rightlink._native")]
pub struct RecordBatch(ArrayData);

impl Batches {
    pub fn new(pages: Option<Box<dyn Paged>>, batch: Batch) -> Batches {
        Batches { pages, batch, problem: None }
    }
}

impl Paged for Batches {
    fn fetch(&mut self) -> Fetching<'_> {
        async {
            while let Some(pages) =
                self.pages.as_mut().filter(|_| !self.batch.is_full() && self.problem.is_none())
            {
                match pages.fetch().await?.as_deref().and_then(Page::rows) {
                    Some(rows) => {
                        self.problem =
                            rows.iter().try_for_each(|(key, value)| self.batch.push(key, value)).err()
                    }
                    None => self.pages = None,
                }
            }
            if let Some(problem) = &self.problem {
                return Err(Error::Invalid { reason: format!("{problem}. Leave out `text`").into() });
            }
            Ok((self.batch.rows() > 0).then(|| Box::new(RecordBatch::take_from(&mut self.batch)) as _))
        }
        .boxed()
    }
}

impl Page for RecordBatch {
    fn items<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyList>> {
        PyList::new(py, [self.clone()])
    }
}

impl RecordBatch {
    pub fn take_from(batch: &mut Batch) -> RecordBatch {
        let rows = batch.rows();
        let (fields, arrays): (Vec<_>, _) =
            batch.take().into_iter().map(|column| array(column, rows)).unzip();
        let whole = ArrayData::builder(DataType::Struct(fields.into())).len(rows).child_data(arrays);
        RecordBatch(whole.build().expect("the columns have one length"))
    }
}

#[pymethods]
impl RecordBatch {
    /// A producer may ignore the schema that is asked for.
    #[pyo3(signature = (requested_schema = None))]
    fn __arrow_c_array__<'py>(
        &self,
        py: Python<'py>,
        requested_schema: Option<Py<PyAny>>,
    ) -> PyResult<(Bound<'py, PyCapsule>, Bound<'py, PyCapsule>)> {
        drop(requested_schema);
        let schema = FFI_ArrowSchema::try_from(self.0.data_type()).expect("the C interface has these types");
        let schema = PyCapsule::new_with_value(py, schema, c"arrow_schema")?;
        Ok((schema, PyCapsule::new_with_value(py, FFI_ArrowArray::new(&self.0), c"arrow_array")?))
    }
}

fn array(Column { name, is_present, cells }: Column, rows: usize) -> (Field, ArrayData) {
    let buffers = |Strings { bytes, offsets }| vec![Buffer::from_vec(offsets), Buffer::from_vec(bytes)];
    let (kind, buffers) = match cells {
        Cells::Numbers(numbers) => (DataType::UInt32, vec![Buffer::from_vec(numbers)]),
        Cells::Times(times) => (
            DataType::Timestamp(TimeUnit::Microsecond, Some(Arc::from("UTC"))),
            vec![Buffer::from_vec(times)],
        ),
        Cells::Text(strings) => (DataType::Utf8, buffers(strings)),
        Cells::Bytes(strings) => (DataType::Binary, buffers(strings)),
    };
    let field = Field::new(name, kind.clone(), is_present.is_some());
    let nulls = is_present.map(|is_present| BooleanBuffer::collect_bool(rows, |row| is_present[row]).into());
    (
        field,
        ArrayData::builder(kind)
            .len(rows)
            .nulls(nulls)
            .buffers(buffers)
            .build()
            .expect("the cells are sound"),
    )
}
