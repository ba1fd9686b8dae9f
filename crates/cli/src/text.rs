//! Text for people.

use std::io::{ErrorKind, Write};

use bytesize::ByteSize;
use miette::{IntoDiagnostic, Result};

/// Writes to standard output. A reader that has seen enough, as `head` soon has, is no error.
pub fn print(text: &str) -> Result<()> {
    match std::io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.into_diagnostic(),
    }
}

/// Lines up `rows` under their headings.
pub fn columns<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = [headings.map(String::from)].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let lines = rows.iter().map(|row| {
        let cells: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", cells.trim_end())
    });
    lines.collect()
}

pub fn bytes(count: u64) -> String {
    ByteSize(count).display().si().to_string()
}
