//! A sparse vector, whose items keep their numbers when others are forgotten.

use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

/// The stages, streams, tables or outputs of a graph, or one value for each of them.
///
/// A run never uses a number twice, since a stale value could then match. But it forgets the guests that have left, so
/// their numbers become gaps that take no memory. Iterators skip the gaps. An index within one gives a placeholder,
/// which in a graph looks retired, so a late message that names a forgotten stream does no harm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Numbered<T> {
    /// If there are gaps, the last is the placeholder.
    items: Vec<T>,
    /// In order. None is empty, and no two touch.
    gaps: Option<Arc<[Range<usize>]>>,
}

impl<T> Numbered<T> {
    /// How many numbers have been given, those in gaps included. It is the number of the next item.
    pub fn len(&self) -> usize {
        self.kept().len() + self.gaps().iter().map(Range::len).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// The items in order. After a gap, an item's [place](Numbered::place) here is not its number.
    pub fn kept(&self) -> &[T] {
        &self.items[..self.items.len() - usize::from(self.gaps.is_some())]
    }

    pub fn gaps(&self) -> &[Range<usize>] {
        self.gaps.as_deref().unwrap_or_default()
    }

    /// How many items lie before this number. `None` if it is in a gap.
    #[inline]
    pub fn place(&self, number: usize) -> Option<usize> {
        let mut place = number;
        for gap in self.gaps().iter().take_while(|gap| gap.start <= number) {
            if number < gap.end {
                return None;
            }
            place -= gap.end - gap.start;
        }
        Some(place)
    }

    /// `None` in a gap, as beyond the end.
    pub fn get(&self, number: usize) -> Option<&T> {
        self.kept().get(self.place(number)?)
    }

    pub fn iter(&self) -> Items<'_, T> {
        Items { items: self.kept().iter(), first: 0, gaps: self.gaps() }
    }

    pub fn iter_mut(&mut self) -> std::slice::IterMut<'_, T> {
        let count = self.kept().len();
        self.items[..count].iter_mut()
    }

    pub fn numbers(&self) -> impl DoubleEndedIterator<Item = usize> + Clone {
        self.iter().enumerate().map(|(number, _)| number)
    }

    /// A value for each item, and for the placeholder, under the same numbers.
    pub fn map<U>(&self, mut value: impl FnMut(usize, &T) -> U) -> Numbered<U> {
        let mut items = Vec::with_capacity(self.items.len());
        items.extend(self.iter().enumerate().map(|(number, item)| value(number, item)));
        items.extend(self.gaps().first().map(|gap| value(gap.start, &self[gap.start])));
        Numbered { items, gaps: self.gaps.clone() }
    }

    /// One value under all the same numbers.
    pub fn filled<U: Clone>(&self, value: U) -> Numbered<U> {
        Numbered { items: vec![value; self.items.len()], gaps: self.gaps.clone() }
    }

    pub fn push(&mut self, item: T) {
        self.items.insert(self.kept().len(), item);
    }

    /// Makes a gap of these numbers. They must all have items, or begin at [`Numbered::len`].
    pub(crate) fn forget(&mut self, numbers: Range<usize>, placeholder: T) {
        if numbers.is_empty() {
            return;
        }
        let first = self.place(numbers.start).expect("a number is forgotten only once");
        self.items.drain(first..self.kept().len().min(first + numbers.len()));
        self.items.extend(self.gaps.is_none().then_some(placeholder));
        let mut gaps = self.gaps().to_vec();
        gaps.insert(gaps.partition_point(|gap| gap.start < numbers.start), numbers);
        let joined = gaps.chunk_by(|a, b| a.end == b.start).map(|run| run[0].start..run[run.len() - 1].end);
        self.gaps = Some(joined.collect());
    }

    #[inline]
    fn index_of(&self, number: usize) -> usize {
        if self.gaps.is_none() {
            return number;
        }
        let (place, placeholder) = (self.place(number), self.items.len() - 1);
        assert!(place < Some(placeholder), "nothing has the number {number}");
        place.unwrap_or(placeholder)
    }
}

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Numbered { items: Vec::new(), gaps: None }
    }
}

impl<T> Index<usize> for Numbered<T> {
    type Output = T;

    #[inline]
    fn index(&self, number: usize) -> &T {
        &self.items[self.index_of(number)]
    }
}

impl<T> IndexMut<usize> for Numbered<T> {
    #[inline]
    fn index_mut(&mut self, number: usize) -> &mut T {
        let index = self.index_of(number);
        &mut self.items[index]
    }
}

impl<T> FromIterator<T> for Numbered<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Numbered { items: items.into_iter().collect(), gaps: None }
    }
}

impl<T> Extend<T> for Numbered<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push(item));
    }
}

impl<'a, T> IntoIterator for &'a Numbered<T> {
    type Item = &'a T;
    type IntoIter = Items<'a, T>;

    fn into_iter(self) -> Items<'a, T> {
        self.iter()
    }
}

impl<'a, T> IntoIterator for &'a mut Numbered<T> {
    type Item = &'a mut T;
    type IntoIter = std::slice::IterMut<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

/// The items of a [`Numbered`]. It has its own `enumerate` and `position`, since those of [`Iterator`] would miscount.
pub struct Items<'a, T> {
    items: std::slice::Iter<'a, T>,
    /// The place of the first of them.
    first: usize,
    gaps: &'a [Range<usize>],
}

impl<'a, T> Items<'a, T> {
    /// Each item with its number.
    pub fn enumerate(self) -> impl DoubleEndedIterator<Item = (usize, &'a T)> + Clone {
        let Items { items, first, gaps } = self;
        let skip =
            |number: usize, gap: &Range<usize>| if gap.start <= number { number + gap.len() } else { number };
        items.enumerate().map(move |(index, item)| (gaps.iter().fold(first + index, skip), item))
    }

    /// The number of the first item that is wanted.
    pub fn position(self, mut is_wanted: impl FnMut(&'a T) -> bool) -> Option<usize> {
        self.enumerate().find(|&(_, item)| is_wanted(item)).map(|(number, _)| number)
    }
}

impl<T> Clone for Items<'_, T> {
    fn clone(&self) -> Self {
        Items { items: self.items.clone(), ..*self }
    }
}

impl<'a, T> Iterator for Items<'a, T> {
    type Item = &'a T;

    fn next(&mut self) -> Option<&'a T> {
        self.first += 1;
        self.items.next()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.items.size_hint()
    }
}

impl<T> DoubleEndedIterator for Items<'_, T> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.items.next_back()
    }
}

impl<T> ExactSizeIterator for Items<'_, T> {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_numbers_and_gaps_take_no_room() {
        let mut all = Numbered::default();
        all.extend(0..8);
        for numbers in [5..6, 1..2, 2..4, 8..1000] {
            all.forget(numbers, -1);
        }
        all.push(1000);
        assert_eq!(
            (all.len(), all.kept(), all.gaps()),
            (1001, &[0, 4, 6, 7, 1000][..], &[1..4, 5..6, 8..1000][..])
        );
        assert!(
            all.iter().enumerate().rev().all(|(number, &item)| item == number as i32 && all[number] == item)
        );
        assert_eq!(
            (all[3], all.get(3), all.get(1001), all.iter().position(|&it| it > 7)),
            (-1, None, None, Some(1000))
        );
        let doubled = all.map(|_, item| 2 * item);
        assert_eq!((doubled[500], doubled[1000]), (-2, 2000));
    }
}
