# A read that pushes have overtaken
