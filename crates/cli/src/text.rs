//! Text for people.

use std::io::{ErrorKind, Write};

use bytesize::ByteSize;
use miette::{IntoDiagnostic, Result};

/// Writes to standard output. A reader that has seen enough, as `head` soon has, is no error.
pub fn print(text: &str) -> Result<()> {
    match std::io::stdout().write_all(printable_lines(text).as_bytes()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.into_diagnostic(),
    }
}

/// Spells out control characters, so that a name which a caller chose can neither command a terminal nor forge a line.
/// They are spelled as in JSON, which therefore keeps its meaning.
pub fn printable(text: &str) -> String {
    escape_except(text, &[])
}

/// The same for text that has been laid out.
pub fn printable_lines(text: &str) -> String {
    escape_except(text, &['\n', '\t'])
}

fn escape_except(text: &str, kept: &[char]) -> String {
    let mut escaped = String::with_capacity(text.len());
    for letter in text.chars() {
        let turns_text_round = matches!(letter, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if turns_text_round || letter.is_control() && !kept.contains(&letter) {
            escaped += &format!("\\u{:04x}", u32::from(letter));
        } else {
            escaped.push(letter);
        }
    }
    escaped
}

/// Lines up `rows` under their headings.
pub fn columns<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows = rows.into_iter().map(|row| row.map(|cell| printable(&cell)));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_can_neither_command_a_terminal_nor_forge_a_line() {
        assert_eq!(columns(["NAME"], [["é\x1b[2J\n\u{9b}".into()]]), "NAME\né\\u001b[2J\\u000a\\u009b\n");
    }

    #[test]
    fn printable_json_means_the_same() {
        let names = ["\x1b\n\u{7f}\u{9b}\u{202e}"];
        let text = printable_lines(&serde_json::to_string_pretty(&names).unwrap());
        assert!(text.is_ascii());
        assert_eq!(serde_json::from_str::<[String; 1]>(&text).unwrap(), names);
    }
}
