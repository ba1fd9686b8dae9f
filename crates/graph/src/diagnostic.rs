//! Errors in a program: what is wrong, on which line, and how to mend it.

use std::fmt;
use std::ops::Range;

use miette::{GraphicalReportHandler, GraphicalTheme, LabeledSpan, NamedSource, SourceCode};

/// Bytes of a source file.
pub type Span = Range<usize>;

const LONGEST_QUOTED_LINE: usize = 10_000;

#[derive(Clone, Debug)]
pub struct Diagnostic(Box<Details>);

#[derive(Clone, Debug)]
struct Details {
    message: String,
    labels: Vec<(Span, String)>,
    help: Option<String>,
    source: Option<NamedSource<String>>,
}

impl Diagnostic {
    pub fn new(message: impl Into<String>) -> Diagnostic {
        Diagnostic(Box::new(Details { message: message.into(), labels: vec![], help: None, source: None }))
    }

    /// Points at a place. The first place is the culprit, and later ones explain it.
    pub fn at(mut self, span: Span, label: impl Into<String>) -> Diagnostic {
        self.0.labels.push((span, label.into()));
        self
    }

    pub fn help(mut self, help: impl Into<String>) -> Diagnostic {
        self.0.help = Some(help.into());
        self
    }

    /// Says which file the places are in, unless that is known already.
    pub fn in_file(mut self, name: &str, text: &str) -> Diagnostic {
        if self.0.source.is_none() {
            for (span, _) in &mut self.0.labels {
                *span = text.floor_char_boundary(span.start)..text.ceil_char_boundary(span.end);
            }
            self.0.source = Some(NamedSource::new(name, text.to_owned()));
            if !self.is_quotable() {
                self.0.message += &format!(" ({name}, line {})", self.line().unwrap_or(1));
            }
        }
        self
    }

    /// Quoting an endless line helps nobody, and its columns are more than `format!` can pad to.
    fn is_quotable(&self) -> bool {
        let text = self.0.source.as_ref().map_or("", |source| source.inner());
        self.0.labels.is_empty() || text.lines().all(|line| line.len() <= LONGEST_QUOTED_LINE)
    }

    /// The culprit's line, counting from one.
    pub fn line(&self) -> Option<usize> {
        let (text, (span, _)) = (self.0.source.as_ref()?.inner(), self.0.labels.first()?);
        Some(text[..span.start].matches('\n').count() + 1)
    }

    /// The message and its help.
    pub fn in_one_line(&self) -> String {
        self.0.help.iter().fold(self.to_string(), |message, help| format!("{message}; {help}"))
    }

    /// The whole report, without colour.
    pub fn render(&self) -> String {
        let handler = GraphicalReportHandler::new_themed(GraphicalTheme::unicode_nocolor()).with_width(110);
        let mut report = String::new();
        handler.render_report(&mut report, self).map_or_else(|_| self.to_string(), |()| report)
    }
}

impl fmt::Display for Diagnostic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.message)
    }
}

impl std::error::Error for Diagnostic {}

impl miette::Diagnostic for Diagnostic {
    fn help(&self) -> Option<Box<dyn fmt::Display + '_>> {
        Some(Box::new(self.0.help.as_ref()?))
    }

    fn source_code(&self) -> Option<&dyn SourceCode> {
        Some(self.0.source.as_ref().filter(|_| self.is_quotable())?)
    }

    fn labels(&self) -> Option<Box<dyn Iterator<Item = LabeledSpan> + '_>> {
        Some(Box::new(self.0.labels.iter().enumerate().map(|(index, (span, label))| {
            let label = Some(label.clone()).filter(|label| !label.is_empty());
            let new =
                if index == 0 { LabeledSpan::new_primary_with_span } else { LabeledSpan::new_with_span };
            new(label, span.clone())
        })))
    }
}

/// The known word that `word` is most likely a slip for.
pub fn nearest<'a>(word: &str, known: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    let slips = word.len().div_ceil(3).min(3);
    let alike =
        known.into_iter().filter(|other| other.len().abs_diff(word.len()) <= slips && other.len() < 100);
    let distances = alike.map(|other| (strsim::osa_distance(&word.to_lowercase(), other), other));
    distances.min().filter(|&(distance, _)| distance <= slips).map(|(_, other)| other)
}

/// Help for an unknown word: the likely slip, or else the choices.
pub fn suggest<'a>(word: &str, known: impl IntoIterator<Item = &'a str>) -> String {
    const SHOWN: usize = 40;
    let known: Vec<&str> = known.into_iter().collect();
    match nearest(word, known.iter().copied()) {
        Some(near) => format!("did you mean `{near}`?"),
        None if known.is_empty() => "there are none here, so remove it".into(),
        None => {
            let shown: Vec<String> = known.iter().take(SHOWN).map(|word| format!("`{word}`")).collect();
            format!("choose from {}{}", shown.join(", "), if known.len() > SHOWN { ", ..." } else { "" })
        }
    }
}
