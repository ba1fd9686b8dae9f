//! Shares one phase of a batch among cores, each with working memory of its own.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use retune_buffer::Buffer;
use retune_graph::{Worker, share_tiles};

use super::scratch::Scratch;

/// Nobody wants the batch's results any more.
pub struct Abandoned;

/// A place to give way to more urgent work, or to give up.
#[derive(Clone, Copy)]
pub struct Poll<'a>(&'a dyn Worker);

impl Poll<'_> {
    pub fn check(self) -> Result<(), Abandoned> {
        if self.0.is_abandoned() { Err(Abandoned) } else { Ok(()) }
    }
}

/// The cores that work on a batch.
pub struct Sharers<'a> {
    pub worker: &'a dyn Worker,
    pub cores: usize,
    /// One core's scratch. The others borrow as much from the buffer pool.
    pub scratch: &'a mut [u8],
}

impl Sharers<'_> {
    /// Calls `work` once on each core. It takes tiles until there are none left.
    pub fn share<T>(
        &mut self,
        tiles: impl ExactSizeIterator<Item = T> + Send,
        work: impl Fn(&mut dyn Iterator<Item = T>, &mut Scratch, Poll) -> Result<(), Abandoned> + Sync,
    ) -> Result<(), Abandoned> {
        let (len, gave_up) = (self.scratch.len(), AtomicBool::new(false));
        let own = Mutex::new(Some(&mut *self.scratch));
        share_tiles(self.worker, self.cores, tiles, |worker, tiles| {
            let (own, mut borrowed) = (own.lock().expect("nothing panics under this lock").take(), None);
            let scratch = own.unwrap_or_else(|| borrowed.insert(Buffer::new(len)));
            gave_up.fetch_or(work(tiles, &mut Scratch::new(scratch), Poll(worker)).is_err(), Relaxed);
        });
        if gave_up.into_inner() { Err(Abandoned) } else { Ok(()) }
    }
}

/// `values` as rows of `columns`. Tiles are bands of its columns, which cores can write at the same time.
pub fn matrix<T>(values: &mut [T], columns: usize) -> ndarray::ArrayViewMut2<'_, T> {
    ndarray::ArrayViewMut2::from_shape((values.len() / columns, columns), values).expect("whole rows")
}

/// Some columns of a [`matrix`].
pub type Band<'a, T> = ndarray::ArrayViewMut2<'a, T>;

pub const COLUMNS: ndarray::Axis = ndarray::Axis(1);

#[inline(always)]
pub fn row_of<'b, T>(band: &'b mut Band<T>, row: usize) -> &'b mut [T] {
    band.row_mut(row).into_slice().expect("a band's rows are dense")
}
