# The JavaScript key recipe credited twice, or not at all

Found by a model testing the store.

**Symptom.** On a client with `cacheMiddleware`, a credit that was repeated under one key applied twice, and two equal credits under different keys applied once.

**Cause.** The recipe added the header through a command's middleware. With that option, the SDK reuses the middleware of the first command of each class.

**Fix.** The recipe sends the command itself, with a second argument to `send`, which makes the SDK resolve the middleware again.

**Test.** `test/sdk/javascript/sdk.test.js`, with both settings.

**Cost.** Calls with a key do not use the cache. Applications must copy the new recipe.
