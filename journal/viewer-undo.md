# An undo for the viewer, and edits that survive other edits

## The problem

The viewer could not take anything back, and several controls destroyed work. Lowering Layers from 5 to 3 deleted the two that had been
placed by hand. Moving one layer and choosing Linear gave a black picture. Reverse on a preset was refused, and the refused view went into
the address bar, so a reload lost the rest too.

Nothing here is a matter of speed. The options below were weighed by argument, and only the chosen ones were built.

## What a step holds

A view is replaced at each change and never changed in place, and it is complete: a gateway has already filled in what was automatic. So a
step is the view before and the view after (`web/history.js`). Undo needs no gateway, and a new control gets it without any code.

| option | why not |
|---|---|
| An inverse for each control | Auto and Reset have none but the old view, and each new control could forget its own. |
| The browser's history | Back would take a hundred presses to leave the page, and browsers ignore a page that writes its history too often. A link also lacks what is set but not on show. Back still steps between datasets. |
| Only colours and opacity | A camera that took a minute to find is lost by one click on Reset. With all in one list, the user need not learn what counts as an edit. The price is a few more presses after looking around. |
| A list for each dataset | Datasets on one grid share their camera and clip box, so one list's step would undo another's. |

Play changes the view without making steps, or a minute of it would push out all 200. Undo therefore leaves the timestep alone, unless the
step itself changed it.

## Where a step ends

| option | why not |
|---|---|
| At each settled view | A drag settles whenever it rests for 300 ms, so a careful drag would be many steps. Find peak would be two. |
| Edits within a second of one another | A slow drag is still split, and two quick clicks are joined. The result also depends on how long a gateway takes. |
| Each control says when it begins and ends | There are about forty, and some finish only after a gateway has answered. |

Instead `web/undo.js` counts the user's actions at the window: a press of a pointer or key, a click, a committed field, a new link.
Edits with the same count are one step, and an edit that a gateway completes keeps the count from when it was made. Only the wheel needs a
clock, since it has no press. A drag that ends where it began leaves no step.

An Undo that comes while a gateway is completing an edit waits for it. Dropping the edit instead would be quicker in an outage, but could not
be redone, and nothing is drawn in an outage anyway.

## Layers

**A lower count.** The layer that was touched last moves to the head of the list, and a lower count takes from the tail. The order does not
change the picture, and it travels in links, which a flag on each layer could not do without a new key in the API. Those that are taken away
are set aside, and come back before any new one is made.

**Another scale.** The black picture had layers at 0.003, 0.15 and 2.4, in a range that ends at 13. On a linear scale the first two lie within
about 1% of the bar's end. There the colormap is black, and their width covers the empty background, so they hid all the rest.

| option | why not |
|---|---|
| Keep only the moved layer's value, and space the others anew | The moved one, at 0.15, is enough to cover the background. |
| Narrow each layer to the values that it covered | The shells are the same, but still black. |
| Give each layer its former colour | The picture is the same as before, so the scale seems to do nothing. |
| Let all layers keep their places on the bar, as the curve does | A value that was chosen for its physics would move even where it can be shown. |

So a layer keeps its value, unless the new scale brings it within a tenth of the bar from zero, and to under half of its former distance.
It then keeps its place, the viewer says so, and the value is remembered for a scale that can show it.

## Wrong guesses

- A clip slider stuck after Measure. The first guess was that the panel shifts under the pointer when the numbers go. But it stuck also
  where it did not move by a pixel. The histogram that is hidden then was a child of the slider's `fieldset`, and Chromium
  seems to rebuild all of a fieldset's layout for that, which ends a drag. One `div` inside the fieldset cured it.
- `-this` was thought to be refused by the gateway's parser. The viewer had taken it for one name with a hyphen, as it did `this-1`.
- A degraded picture was drawn again on the event that fewer holders were down. That misses an absence between two looks, a return during a
  frame, and a first try that fails too. `web/retries.js` goes by the state at each look, with waits that double from 3 s to a minute.
  After three killed holders had returned, a refused slice used to stay for all of the 40 s that it was watched. Now it came in 1.7 s.
- The loss of focus first counted as a new action. A press in the graph adds its point before the focus moves, so that drag was two steps.
