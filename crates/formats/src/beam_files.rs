//! A file for each beam of an output, with channels in order of frequency: SIGPROC filterbanks, or DADA.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use retune_graph::{Elem, Shape, Sideband, Slice};

use crate::durable::sync_folder;
use crate::error::on_file;
use crate::labels::CHANNEL;
pub use crate::levels::Measured;
use crate::levels::{self, Levels};
use crate::overwrite::Lock;
use crate::stokes::Conversion;
use crate::{Error, Labels, Problem, Source, dada, filterbank, has_extension};

/// In a path, this stands for the number of the beam.
pub const BEAM: &str = "{beam}";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// `[time][product][channel]`, from the highest frequency down.
    Filterbank,
    /// `[time][channel][product]`, from the lowest frequency up, unless they are voltages of a lower sideband.
    Dada,
}

impl Kind {
    /// By the extension of a file's name.
    pub fn of(path: &Path) -> Option<Kind> {
        let kinds = [("fil", Kind::Filterbank), ("dada", Kind::Dada)];
        kinds.into_iter().find_map(|(extension, kind)| has_extension(path, extension).then_some(kind))
    }
}

/// What the header of each file says about its spectra.
#[derive(Clone, Debug)]
pub(crate) struct Spectra {
    pub labels: Labels,
    pub source: Source,
    /// In the files. No reader takes 32-bit integers, so those become floats.
    pub elem: Elem,
    /// In the whole output.
    pub beams: usize,
    /// Polarisations or Stokes parameters.
    pub products: usize,
    pub is_stokes: bool,
    /// Whether they are Stokes parameters of which the first is not I.
    pub lacks_intensity: bool,
    pub channels: usize,
    /// The middle of the first channel, and the step to the next, in hertz.
    pub frequency: f64,
    pub frequency_step: f64,
}

impl Spectra {
    /// Of one spectrum in one file.
    pub fn bytes(&self) -> usize {
        self.products * self.channels * self.elem.bytes()
    }
}

/// How the tokens of one slice of an output become spectra in files.
#[derive(Clone, Debug)]
pub struct FileSet {
    kind: Kind,
    /// Each file, with its beam.
    files: Vec<(usize, PathBuf)>,
    /// In the tokens.
    elem: Elem,
    /// For each element of a spectrum in a file, its place in that beam's part of a token.
    order: Vec<usize>,
    /// The polarisations or Stokes parameters that are taken.
    products: Range<usize>,
    conversion: Option<Conversion>,
    spectra: Spectra,
    /// Beside each filterbank of eight bits, one that keeps as floats the first spectra, which fix its levels.
    levels: Option<Box<FileSet>>,
}

impl FileSet {
    pub fn new(
        kind: Kind,
        path: &Path,
        shape: &Shape,
        slice: &Slice,
        labels: Labels,
    ) -> Result<FileSet, Error> {
        let unfit = |problem: String| Error { path: path.into(), problem: Problem::Unfit(problem) };
        let (name, elems): (_, &[Elem]) = match kind {
            Kind::Filterbank => ("a filterbank", &[Elem::F32]),
            Kind::Dada => ("a DADA file", &[Elem::F32, Elem::Ci8, Elem::Ci16, Elem::Ci32, Elem::Cf32]),
        };
        let (region, axes) = (shape.region(slice).0, Vec::from_iter(shape.axes.iter().map(|it| &*it.name)));
        let layout = match axes[..] {
            [CHANNEL] => Some((0..1, 0..1)),
            ["pol" | "stokes", CHANNEL] => Some((0..1, region[0].clone())),
            [_, CHANNEL] => Some((region[0].clone(), 0..1)),
            [_, "pol" | "stokes", CHANNEL] => Some((region[0].clone(), region[1].clone())),
            _ => None,
        };
        let Some(((beams, product_range), band)) =
            layout.zip(labels.band()).filter(|_| elems.contains(&shape.elem))
        else {
            let elems = Vec::from_iter(elems.iter().map(|elem| elem.name())).join(" or ");
            return Err(unfit(format!(
                "{name} holds {elems}, with all the channels of a `channelize` or of a declared `band` in their own order, of a \
                 band that no earlier stage can have moved, and perhaps the axes `beam` and `pol` or `stokes` before them, and this output is {shape}; write a .npy file"
            )));
        };
        let (taken, products) = (&region[region.len() - 1], product_range.len());
        let mut channels: Vec<usize> = taken.clone().collect();
        channels.sort_by(|&a, &b| band.offset(a).total_cmp(&band.offset(b)));
        if channels.windows(2).any(|pair| band.offset(pair[1]) - band.offset(pair[0]) != 1.0) {
            let half = band.channels.div_ceil(2);
            return Err(unfit(format!(
                "channels {taken:?} are not side by side in frequency; take all, or keep to one side of {half}"
            )));
        }
        let pattern = path.to_string_lossy();
        if beams.len() > 1 && !pattern.contains(BEAM) {
            return Err(unfit(format!(
                "{name} holds one beam; put {BEAM} in its name, or choose one with --slice"
            )));
        }
        // Readers of DADA take the sideband of voltages from the direction of the channels.
        let is_falling =
            kind == Kind::Filterbank || (shape.elem.is_complex() && band.sideband == Sideband::Lower);
        if is_falling {
            channels.reverse();
        }
        let place = |at: usize| {
            let (product, channel) = match kind {
                Kind::Filterbank => (at / channels.len(), at % channels.len()),
                Kind::Dada => (at % products, at / products),
            };
            product * taken.len() + channels[channel] - taken.start
        };
        let spectra = Spectra {
            labels,
            source: Source::default(),
            elem: if shape.elem == Elem::Ci32 { Elem::Cf32 } else { shape.elem },
            beams: if matches!(axes[0], "pol" | "stokes" | CHANNEL) { 1 } else { shape.axes[0].len },
            products,
            is_stokes: axes.contains(&"stokes"),
            lacks_intensity: shape.axis("stokes").is_some_and(|axis| region[axis].start > 0),
            channels: channels.len(),
            frequency: band.frequency(channels[0]),
            frequency_step: if is_falling { -band.width } else { band.width },
        };
        Ok(FileSet {
            kind,
            files: beams.map(|beam| (beam, pattern.replace(BEAM, &beam.to_string()).into())).collect(),
            elem: shape.elem,
            order: (0..products * channels.len()).map(place).collect(),
            products: product_range,
            conversion: None,
            spectra,
            levels: None,
        })
    }

    /// The same files, with the source in their headers, and its Stokes parameters in place of those of `detect`.
    pub fn of_source(mut self, source: Source) -> Result<FileSet, Error> {
        let (pointings, beams) = (source.pointings.len(), self.spectra.beams);
        if pointings > 1 && pointings != beams {
            let problem = format!("there are {pointings} pointings, but the whole output has {beams} beams");
            return Err(Error { path: self.files[0].1.clone(), problem: Problem::Unfit(problem) });
        }
        let labels = self.spectra.labels;
        let sideband = labels.band().expect("a set of files has a band").sideband;
        self.conversion =
            Conversion::new(labels.stokes, sideband, source.feeds, self.products.clone()).map_err(
                |problem| Error { path: self.files[0].1.clone(), problem: Problem::Unfit(problem.into()) },
            )?;
        self.spectra.source = source;
        Ok(self)
    }

    /// The same files, with the Stokes parameters as `detect` gives them. Release 572a65b0 began its files so.
    pub fn unconverted(self) -> FileSet {
        FileSet { conversion: None, ..self }
    }

    /// The same filterbanks, with a byte for each value.
    pub fn with_eight_bits(mut self) -> FileSet {
        let mut levels = self.clone();
        levels.files.iter_mut().for_each(|(_, path)| path.as_mut_os_string().push(".levels"));
        (self.spectra.elem, self.levels) = (Elem::U8, Some(Box::new(levels)));
        self
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.files
            .iter()
            .chain(self.levels.iter().flat_map(|levels| &levels.files))
            .map(|(_, path)| path.as_path())
    }

    /// Whether no file is longer than it would be with so many tokens from number `first` on.
    pub fn has_at_most(&self, first: u64, tokens: u64) -> bool {
        let bytes = |beam| self.header(beam, first, 0).len() as u64 + tokens * self.spectrum_bytes() as u64;
        self.files.iter().all(|(beam, path)| path.metadata().is_ok_and(|it| it.len() <= bytes(*beam)))
            && self.levels.iter().all(|levels| levels.has_at_most(first, tokens))
    }

    fn spectrum_bytes(&self) -> usize {
        self.spectra.bytes()
    }

    /// For a file with `count` tokens from number `first` on. Its length does not depend on `count`.
    fn header(&self, beam: usize, first: u64, count: u64) -> Vec<u8> {
        match self.kind {
            Kind::Filterbank => filterbank::header(&self.spectra, beam, first),
            Kind::Dada => dada::beam_header(&self.spectra, beam, first, count),
        }
    }

    /// Whether a file with the header `found` is the one that we would begin with `wanted`, of the same length.
    ///
    /// Frequencies are not compared. No option of a recording changes them, and earlier releases gave a guest's files
    /// those of its host.
    fn is_same_recording(&self, found: &[u8], wanted: &[u8]) -> bool {
        match self.kind {
            Kind::Filterbank => filterbank::is_same_recording(found, wanted),
            Kind::Dada => dada::is_same_recording(found, wanted),
        }
    }

    fn expect_spectra(&self, file: &File, header_bytes: usize, count: u64) -> Result<(), Problem> {
        let bytes = file.metadata()?.len().checked_sub(header_bytes as u64);
        let left = bytes.map(|bytes| bytes / self.spectrum_bytes() as u64);
        if left < Some(count) {
            return Err(Problem::Unfit(format!(
                "it has {} of the {count} spectra that were written to it; put the whole file back, or name other files",
                left.unwrap_or(0)
            )));
        }
        Ok(())
    }

    /// Appends one beam's part of a token to `spectra`, as its file has it.
    fn arrange(&self, part: &[u8], spectra: &mut Vec<u8>) {
        fn reorder<const N: usize>(part: &[u8], order: &[usize], to: &mut Vec<u8>) {
            to.extend(order.iter().flat_map(|&place| part.as_chunks::<N>().0[place]));
        }
        let start = spectra.len();
        match self.elem.bytes() {
            2 => reorder::<2>(part, &self.order, spectra),
            4 => reorder::<4>(part, &self.order, spectra),
            _ => reorder::<8>(part, &self.order, spectra),
        }
        if let (Some(conversion), Elem::F32) = (&self.conversion, self.elem) {
            let run = if self.kind == Kind::Filterbank { self.spectra.channels } else { 1 };
            conversion.apply(&mut spectra[start..], run);
        }
        if self.elem == Elem::Ci32 {
            for number in spectra[start..].as_chunks_mut().0 {
                *number = (i32::from_le_bytes(*number) as f32).to_le_bytes();
            }
        }
    }
}

/// A file is valid as far as it goes. A DADA header also says how much of it has been committed.
#[derive(Debug)]
pub struct Writer {
    file_set: FileSet,
    /// Each with the header that it was begun with. It keeps that one, so its labels never change under a reader.
    files: Vec<(Arc<File>, Vec<u8>)>,
    tokens: u64,
    /// Of each file, if they have eight bits. No token waits in memory for them, so all can be confirmed at once.
    levels: Vec<Levels>,
}

impl Writer {
    /// Starts empty files, in place of any that were there. They will begin with token number `first`.
    /// `locks` are those of [`FileSet::paths`], in that order.
    pub fn create(file_set: &FileSet, locks: &[Lock], first: u64) -> Result<Writer, Error> {
        for ((beam, path), lock) in file_set.files.iter().zip(locks) {
            on_file(path, || {
                lock.file().set_len(0)?;
                lock.file().write_all_at(&file_set.header(*beam, first, 0), 0)?;
                Ok(sync_folder(path)?)
            })?;
        }
        if let Some(levels) = &file_set.levels {
            Writer::create(levels, &locks[file_set.files.len()..], first)?.commit()?;
        }
        Writer::open(file_set, locks, first, 0, &[])
    }

    /// Opens files that [`Writer::create`] began, and of which so many `tokens` were committed. It changes nothing.
    /// `measured` is what [`Writer::measured`] gave at that commit.
    pub fn open(
        file_set: &FileSet,
        locks: &[Lock],
        first: u64,
        tokens: u64,
        measured: &[Measured],
    ) -> Result<Writer, Error> {
        assert!(file_set.paths().eq(locks.iter().map(Lock::path)), "these locks are of other files");
        let mut writer = Writer { file_set: file_set.clone(), files: Vec::new(), tokens, levels: Vec::new() };
        for ((beam, path), file) in file_set.files.iter().zip(locks.iter().map(Lock::file)) {
            on_file(path, || {
                let mut found = file_set.header(*beam, first, 0);
                file_set.expect_spectra(&file, found.len(), tokens)?;
                file.read_exact_at(&mut found, 0)?;
                if !file_set.is_same_recording(&found, &file_set.header(*beam, first, 0)) {
                    let problem =
                        "it was begun with another header; repeat those options, or name another file";
                    return Err(Problem::Unfit(problem.into()));
                }
                writer.files.push((file, found));
                Ok(())
            })?;
        }
        if let Some(floats) = &file_set.levels {
            let floats = Writer::open(floats, &locks[file_set.files.len()..], first, 0, &[])?;
            writer.open_levels(&floats, measured)?;
        }
        Ok(writer)
    }

    fn open_levels(&mut self, floats: &Writer, measured: &[Measured]) -> Result<(), Error> {
        let values = self.file_set.order.len();
        let files = floats.files.iter();
        self.levels =
            files.map(|(file, header)| Levels::new(file.clone(), header.len() as u64, values)).collect();
        let shared_end =
            (measured.len() != self.files.len()).then(|| self.end_of_shared_levels()).transpose()?;
        for (index, levels) in self.levels.iter_mut().enumerate() {
            let measured =
                shared_end.map_or_else(|| measured[index], |end| Measured { end, ..Measured::default() });
            let (file, header) = &floats.files[index];
            on_file(&floats.file_set.files[index].1, || {
                floats.file_set.expect_spectra(file, header.len(), measured.end)?;
                Ok(levels.restore(measured)?)
            })?;
            let Some(end) = shared_end else { continue };
            on_file(&self.file_set.files[index].1, || {
                levels.fix_if_used(&self.files[index].0, end..self.tokens)?;
                if matches!(levels.measured(), Measured { end: 0, is_fixed: true, .. }) {
                    let problem = "an earlier release fixed its levels while its beam was all zeros, so it cannot hold \
                                   that beam's signal; name other files";
                    return Err(Problem::Unfit(problem.into()));
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// How many tokens an earlier release has measured. It fixed the levels of all files at the same token.
    fn end_of_shared_levels(&self) -> Result<u64, Error> {
        let (mut end, mut counted) = (0, 0);
        while end < self.tokens && counted < levels::SPECTRA {
            let spectra = self.spectra(end, |_| true)?;
            counted += usize::from(levels::floats(&spectra).any(|value| value != 0.0));
            end += 1;
        }
        Ok(end)
    }

    pub fn tokens(&self) -> u64 {
        self.tokens
    }

    /// Whether the files have other Stokes parameters than the tokens.
    pub fn is_converting(&self) -> bool {
        self.file_set.conversion.is_some()
    }

    /// The size of one token of the slice.
    pub fn token_bytes(&self) -> usize {
        self.file_set.order.len() * self.file_set.elem.bytes() * self.files.len()
    }

    /// For each file of eight bits, which spectra have given its levels.
    pub fn measured(&self) -> Vec<Measured> {
        self.levels.iter().map(Levels::measured).collect()
    }

    /// The first spectrum of each file, one after the other, before any scaling. There must be a token.
    pub fn first_spectra(&self) -> Result<Vec<u8>, Error> {
        self.spectra(0, |_| true)
    }

    /// Likewise the last, in a form that no later token changes.
    pub fn last_spectra(&self) -> Result<Vec<u8>, Error> {
        self.spectra(self.tokens - 1, |levels| !levels.measured().is_fixed)
    }

    fn spectra(&self, token: u64, is_unscaled: impl Fn(&Levels) -> bool) -> Result<Vec<u8>, Error> {
        let (mut spectra, mut spectrum) = (Vec::new(), vec![0; self.file_set.spectrum_bytes()]);
        self.each(|index, file, _| {
            if let Some(levels) = self.levels.get(index).filter(|it| is_unscaled(it)) {
                spectra.extend(levels.kept(token)?);
            } else {
                let start = self.files[index].1.len() as u64 + token * spectrum.len() as u64;
                file.read_exact_at(&mut spectrum, start)?;
                spectra.extend(&spectrum);
            }
            Ok(())
        })?;
        Ok(spectra)
    }

    /// Cuts off whatever follows the committed tokens. After a power cut, that may be rubbish.
    pub fn trim(&mut self) -> Result<(), Error> {
        self.each(|index, file, end| {
            self.levels.get(index).map_or(Ok(()), |levels| levels.trim(self.tokens))?;
            file.set_len(end)
        })
    }

    /// Adds whole tokens of the slice.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let spectrum_bytes = self.file_set.order.len() * self.file_set.elem.bytes();
        let token_bytes = self.token_bytes();
        assert!(bytes.len().is_multiple_of(token_bytes), "not a whole number of tokens");
        let mut levels = std::mem::take(&mut self.levels);
        let written = self.each(|index, file, end| {
            let mut spectra = Vec::with_capacity(bytes.len() / self.files.len());
            for part in bytes.chunks(spectrum_bytes).skip(index).step_by(self.files.len()) {
                self.file_set.arrange(part, &mut spectra);
            }
            if let Some(levels) = levels.get_mut(index) {
                levels.measure(self.tokens, &spectra)?;
                spectra = levels.quantize(&spectra);
            }
            file.write_all_at(&spectra, end)
        });
        self.levels = levels;
        written?;
        self.tokens += (bytes.len() / token_bytes) as u64;
        Ok(())
    }

    /// Makes all that was appended survive a power cut.
    pub fn commit(&mut self) -> Result<(), Error> {
        for ((levels, (file, _)), path) in self.levels.iter_mut().zip(&self.files).zip(self.file_set.paths())
        {
            on_file(path, || Ok(levels.rescale(file, self.tokens)?))?;
        }
        self.each(|index, file, end| {
            if self.file_set.kind == Kind::Dada {
                // Sync first, or a power cut could leave a header that vouches for rubbish.
                file.sync_data()?;
                let header = &self.files[index].1;
                file.write_all_at(&dada::with_file_size(header, end - header.len() as u64), 0)?;
            }
            file.sync_data()
        })
    }

    /// `work` is given each file's number, the file, and where its tokens end.
    fn each(&self, mut work: impl FnMut(usize, &File, u64) -> std::io::Result<()>) -> Result<(), Error> {
        let bytes = self.tokens * self.file_set.spectrum_bytes() as u64;
        let mut files = self.files.iter().zip(self.file_set.paths()).enumerate();
        files.try_for_each(|(index, ((file, header), path))| {
            on_file(path, || Ok(work(index, file, header.len() as u64 + bytes)?))
        })
    }
}
