//! `scan --parquet`. The file's footer is written last, so no reader takes that of a scan which has failed for complete.

use std::io::{self, IsTerminal};
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding, LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int32Type, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::types::Type;
use rightlink_client::Table;
use rightlink_columns::{Batch, Cells, Column, Strings};

use crate::failure::{Exit, Failure, Result};
use crate::output::{self, Reader};

/// Writes each batch as a row group.
pub struct Parquet {
    batch: Batch,
    file: SerializedFileWriter<Vec<u8>>,
}

impl Parquet {
    pub fn new(table: Option<&Table>, is_text: bool) -> Result<Parquet> {
        if io::stdout().is_terminal() {
            return Err(Exit::BadInput.because("Parquet is not for a terminal. Add `> FILE.parquet`."));
        }
        let mut batch = Batch::new(table, is_text);
        let fields = batch
            .take()
            .iter()
            .map(|column| field(column).map(Arc::new))
            .collect::<std::result::Result<_, _>>()?;
        let schema = Type::group_type_builder("records").with_fields(fields).build()?;
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_column_dictionary_enabled("time".into(), false)
            .set_column_encoding("time".into(), Encoding::DELTA_BINARY_PACKED)
            .set_column_statistics_enabled("value".into(), EnabledStatistics::None);
        Ok(Parquet {
            batch,
            file: SerializedFileWriter::new(Vec::new(), schema.into(), properties.build().into())?,
        })
    }

    pub fn write(&mut self, key: &[u8], value: &[u8]) -> Result {
        self.batch
            .push(key, value)
            .map_err(|problem| Exit::BadInput.because(format!("{problem}. Leave out --text.")))?;
        if self.batch.is_full() { self.end_row_group() } else { Ok(()) }
    }

    /// Prints the row groups that have ended.
    pub fn flush(&mut self) -> Result<Reader> {
        output::write(&std::mem::take(self.file.inner_mut()))
    }

    pub fn finish(mut self) -> Result {
        if self.batch.rows() > 0 {
            self.end_row_group()?;
        }
        output::write(&self.file.into_inner()?).map(drop)
    }

    fn end_row_group(&mut self) -> Result {
        let mut group = self.file.next_row_group()?;
        for Column { is_present, cells, .. } in self.batch.take() {
            let (column, is_present) =
                (group.next_column()?.expect("the schema has it"), is_present.as_deref());
            match cells {
                Cells::Numbers(numbers) => {
                    write::<Int32Type>(column, is_present, numbers.into_iter().map(u32::cast_signed))
                }
                Cells::Times(times) => write::<Int64Type>(column, is_present, times.into_iter()),
                Cells::Text(Strings { bytes, offsets }) | Cells::Bytes(Strings { bytes, offsets }) => {
                    let bytes = Bytes::from(bytes);
                    let cell =
                        |ends: &[i32]| ByteArray::from(bytes.slice(ends[0] as usize..ends[1] as usize));
                    write::<ByteArrayType>(column, is_present, offsets.windows(2).map(cell))
                }
            }?;
        }
        Ok(group.close().map(drop)?)
    }
}

fn field(Column { name, is_present, cells }: &Column) -> std::result::Result<Type, ParquetError> {
    let (physical, logical) = match cells {
        Cells::Numbers(_) => (Physical::INT32, Some(LogicalType::integer(32, false))),
        Cells::Times(_) => (Physical::INT64, Some(LogicalType::timestamp(true, TimeUnit::MICROS))),
        Cells::Text(_) => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
        Cells::Bytes(_) => (Physical::BYTE_ARRAY, None),
    };
    let repetition = if is_present.is_some() { Repetition::OPTIONAL } else { Repetition::REQUIRED };
    Type::primitive_type_builder(name, physical)
        .with_logical_type(logical)
        .with_repetition(repetition)
        .build()
}

fn write<T: DataType>(
    mut column: SerializedColumnWriter<'_>,
    is_present: Option<&[bool]>,
    cells: impl Iterator<Item = T::T>,
) -> std::result::Result<(), ParquetError> {
    let present = cells.enumerate().filter(|&(row, _)| is_present.is_none_or(|is_present| is_present[row]));
    let levels = is_present.map(|is_present| Vec::from_iter(is_present.iter().copied().map(i16::from)));
    column.typed::<T>().write_batch(
        &Vec::from_iter(present.map(|(_, cell)| cell)),
        levels.as_deref(),
        None,
    )?;
    column.close()
}

impl From<ParquetError> for Failure {
    fn from(error: ParquetError) -> Failure {
        Exit::Negative.because(format!("cannot write Parquet: {error}"))
    }
}
